# Status missed the silence and the isolation of the edge routers

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** Status said "Devices can connect" for 3 s after every edge router was paused, and "New circuits: working" while all of them were cut off from the other routers.

**Cause:** A neighbor's link vouched for a silent router before that link could time out. Links between transit routers ruled out an outage.

**Fix:** A link vouches for a silent router only after `CloseTimeout`, or once the control connection has ended. It is an outage if no router that a `use_router` policy selects has a link.

**Test:** `TestLinkThatHasNotTimedOutIsNoEvidence`, `TestIsolationOfEveryUsableRouterIsOutage`.

**Cost:** A router that loses only its control connections shows as offline from its 2nd to its 5th second of silence, and then as degraded.
