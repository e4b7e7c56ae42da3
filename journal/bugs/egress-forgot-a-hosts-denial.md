# An egress stored a host's denial where no lookup found it

**Found by** a model reading the code beside another fix. It was not shown on real processes, where the controllers' announcement of a removed permission usually covers it.

**Cause.** The egress recorded the denial under both the service and the binding. A lookup tries each of them alone. So the record never overrode the allow of a controller that was behind.

**Fix.** It is recorded under the service. It costs nothing.

**Test.** `TestDenialOfAHostOverridesAnOlderAllow`.
