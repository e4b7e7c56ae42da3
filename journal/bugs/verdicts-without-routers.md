# "Devices can connect" while none could

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** Status and `explain` reported success when a device's router had reached no controller for longer than a session, when every edge router was dead, and for 5 s after all routers fell silent.

**Cause:** A router counted as serving if a neighbor had a link to it, or until its control connection timed out. Any online router ruled out an outage, even one that no policy lets a device use.

**Fix:** A router without a control connection is degraded, and its devices without a session cannot connect. It is an outage if no router of a `use_router` policy is online. After 2 s of silence a router counts only if a neighbor that is heard has a link to it.

**Test:** `TestDeviceWithoutSessionNeedsConnectedRouter`, `TestLossOfEveryUsableRouterIsOutage`, `TestSilentRouterNeedsHeardNeighbor`.

**Cost:** A verdict is that of one controller. If no reachable controller has a connection to every router, status names a router that another one serves.
