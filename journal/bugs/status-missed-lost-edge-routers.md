# Status missed the silence and the isolation of the edge routers

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** Status said "Devices can connect" for 3 s after every edge router was paused, and "New circuits: working" while all of them were cut off from the other routers.

**Cause:** A neighbor's link vouched for a silent router before that link could time out. Links between transit routers ruled out an outage.

**Fix:** A link vouches for a silent router only after `CloseTimeout`, or once the control connection has ended. It is an outage if no router that a `use_router` policy selects has a link.

**Test:** `TestLinkThatHasNotTimedOutIsNoEvidence`, `TestIsolationOfEveryUsableRouterIsOutage`.

## The fix called a working router offline

**Found by:** A model reviewing the fix.

**How it showed:** A router lost only its control connections. From its 2nd to its 5th second of silence, status called it offline and `explain` said `site_cut_off`, although dials worked.

**Cause:** Until its links time out, such a router gives a controller the same evidence as a paused one. The first version guessed that it worked, and the fix that it did not.

**Fix:** Neither is claimed. The router's state is `silent`. A failure that would vanish if the silent routers ran has the cause `router_silent`, and status says `UNKNOWN` and "may be unable to connect".
Telling the two cases apart sooner would need each neighbor to report when it last heard each link.

**Tests:** `TestSilentRouterIsNotReportedAsOffline`, `TestSilenceHidesNoOtherCause`.

**Cost:** New fields `ClusterStatus.is_outage_unconfirmed` and `Connectivity.is_unconfirmed`. For those 3 s, `online` and `connectable` are false, and `network_outage` may be 1.
