# A drain did not move devices to a newly permitted router

**Found by** a model testing failover.

**How it showed.** Both devices were still at the drained router after 100 s.

**Cause.** A device asks for its routers when a digest of their addresses changes, and a policy does not change that.

**Fix.** A device that uses a draining router asks at least every 32 s, and one that knows a single router every 5 to 10 minutes. Putting policies into the digest would make every device ask after each edit, and would miss a change of attributes.

**Test.** `TestDrainMovesDeviceToNewlyPermittedRouter`, `TestDeviceWithOneRouterLearnsOfAnother`.

**Cost.** Those lookups.
