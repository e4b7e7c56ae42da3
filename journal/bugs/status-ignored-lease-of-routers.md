# Status said "working" while every router was with an expired minority

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** The majority lost its network to the routers and to the other two controllers, whose leases then ended. Every dial got `LEASE_EXPIRED`. Status said that logins and new circuits worked, `explain` advised starting the routers, and no critical alert could fire.

**Cause:** Status and the alerts took the best lease of any controller. A device gets only the leases of the controllers that its router reaches. `explain` dropped the refusals of those controllers, and used the answer of one that heard no router.

**Fix:** Each status lists the routers for devices that its controller hears. The client takes the best lease for each router, and reports those that are worse off than the leader, in status and in the console. `explain` uses that when its answer comes from a controller that does not hear the device's router. `HoldfastRoutersWithoutQuorum` makes the same join. Logins are `FAILING` while no router is connected.

**Test:** `TestStatusTakesLeaseOfControllersThatRoutersReach`, `TestExplainNamesLeaseOfControllersThatRouterReaches`, and a case of `alerts_test.yaml`, run with promtool 2.42.

**Cost:** A status reply holds one name for each such router. The check is skipped while a controller of v0.4.0 answers. The console that a controller serves itself has only that controller's view.

## The console still advised to start the routers

**Found by:** A model reviewing the fix in a browser.

**How it showed:** Beside an expired minority, the banner's headline was right, but its advice and the router's page said "Start the routers" or "Check the power".

**Cause:** Both came from a controller of the majority, which does not hear those routers.

**Fix:** The banner names the controllers that they reach, and gives the majority's advice only if another router is faulty. The page of such a router says that it runs.

**Test:** `TestStrandedRouterIsNotDescribedAsOffline`.
