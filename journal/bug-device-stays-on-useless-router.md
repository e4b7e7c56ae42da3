# A device moved to, or stayed on, a router that could not serve it

**Found by** models testing failover and a recorded load with real processes.

**How it showed.** As the controllers fell silent, a client left its working ingress for a router without its session, and stayed there.
Other clients stayed on a router whose controller had no lease, whose region was partitioned, or that had no link, although their second router reached the host. Dials failed and streams were reset.

**Cause.** A device judged a router by whether it had a controller and a link. The first claim is seconds out of date, and neither says what the router can do for this device.

**Fix.** A device goes by evidence.

- A `Welcome` says whether the router holds this connection's session, and whether its controllers' leases have ended. A device leaves a working ingress only for a router that has confirmed the session.
- While the ingress cannot serve a dial or a stream, the device has other routers probe the listener (`device/search.go`). It moves only if one gets an answer and the ingress then still gets none. It stays until a better router gets one too.
- An ingress probes the listeners of idle circuits when it loses both routes or all controllers, and tells their devices after 3 s of silence, well before it closes the circuits.

This replaces the rule that a client leaves an ingress that has had no path for 6 s.

**Failed attempt.** At first every stalled stream caused a search within 2 s. `TestNothingIsSentTowardDeadListener` showed two requests from each device after a data center's loss.
A stream whose service has another reachable host now waits until just before its reset.

**Tests.** `TestClientKeepsIngressThatHoldsItsSession`, `TestClientLeavesIngressWhoseControllerHasNoLease`, `TestClientLeavesPartitionedIngress` and `TestClientFindsHostAmongIsolatedRouters`.
`TestServiceThatDiesAndReturnsMovesNoClient` guards against needless moves.

**Cost.** One more `Welcome` on each connection. A device whose service is dead asks up to two other routers, with a backoff to 32 s, and its standby once a second while it keeps dialing.
`NO_TERMINATOR` and `LEASE_EXPIRED` wait up to 750 ms for that. If the other router needs longer, that dial fails and the next succeeds. Routers of v0.4.0 answer no such probe, so no device moves to one for it.

**Still open.** `TestKnownIssueDistantRouterAnswersAfterFinalError` shows that failed dial at a round trip of 250 ms, and `TestKnownIssueStreamStallsWhileIngressReachesAnotherHost` a stall of 14 s. Both are expected failures.
