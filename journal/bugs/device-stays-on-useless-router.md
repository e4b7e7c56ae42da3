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

## On the smaller side of a partition

Two cases remained. A first dial failed if only a router at a round trip of 250 ms reached the host, since a handshake does not fit into 750 ms. A stream stalled for 14 s if the ingress reached another host of its service.

Waiting longer would break the bound on `NO_TERMINATOR`, and searching earlier would add load to every fire. The two situations differ at the ingress: after a region's loss it keeps most of its links, and in a cut-off region it does not.
So a `Welcome` says when fewer than half of the router's links are up. A stream then searches after 1 to 2 s, and the client opens one connection in advance to a router that has its links (`device/reserve.go`).

**Tests.** `TestFirstDialReachesHostThroughDistantRouter`, `TestStreamLeavesMinorityThatReachesAnotherHost` and `TestPartitionCostsIdleClientOneConnection`.

**Cost.** One more connection for each logged-in client of such a router, opened after 2 to 10 s. If that fails, it tries one router at a time, with a backoff from 8 s to 5 minutes.

A standby on the other side of the partition has usually lost most of its links when the ingress has not. That now starts the search too, at no cost (`TestStreamMovesToStandbyOnSmallerSideOfPartition`).

**Still open.** A distant router is still too late for a dial in those first 10 s, or if the ingress has half of its links. A stream still waits 14 s if its ingress has half of its links
and reaches another host, and the client has no such standby and may use none of its host's routers. That ingress observes exactly what it would after a fire.
`TestKnownIssueIngressWithHalfOfItsLinksMissesDistantRouter` and `TestKnownIssueIngressWithHalfOfItsLinksStallsStreamWithoutStandby` show them.
Holding `NO_TERMINATOR` for 2 s made the first dial succeed. It was not kept: the SDK promises that error within 1 s, and a search through a router 250 ms away takes longer.

`TestNothingIsSentTowardDeadListener` fails with `HOLDFAST_SEED=6`, and searches are not the cause. The requests that it counts there are the surviving host's periodic lookup of its routers' addresses.
