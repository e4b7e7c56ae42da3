# An unhealthy host's refusal ended a dial that a slow host could serve

Found by a model that repeated the test suite on a busy machine.

`TestHostWithdrawsDeadBackend` failed once: a proxy's dial got `REJECTED` from the withdrawn host, although the other host was healthy.
In the simulation a pause of 300 ms in the healthy host gave the same error. The dial left the silent host for the unhealthy one,
which stays bound so that it can return with no controller. With no listener left to try, it took that one refusal for a refusal by all.

A refusal for health now ends a dial only if every online listener has refused it. `TestRefusalOfUnhealthyHostDoesNotEndDialOfSlowHost` fails without the fix.
Other refusals stay final, so that a closed port behind one gateway is reported at once while another gateway is silent.
The cost: if the only healthy host is silent, the dial waits for it. The client at first recognized this refusal by its text. It now has the reason `TARGET_UNHEALTHY`, which a v0.4.0 host does not send.
`TestOnlyRefusalOfUnhealthyHostHasReasonTargetUnhealthy` checks that reason for a host, and `TestDeadTargetIsOffline` for a router.
