# Routers without a common controller lost a service

**Found by:** a tester (a model), in a recorded history and then on real processes.

**Symptom:** With quorum and every link up, a host that had just bound was unreachable for as long as its router reached only two controllers, and the client's router only the other three.

**Cause:** A controller knows only the listeners of routers that it hears. A router used a neighbor only while it had no current controller at all, and then for one, chosen at random.

**Fix:** A router keeps connections to a majority of the controllers, through neighbors where it must. Two majorities share a controller. If fewer than a majority are current, each router takes all that are offered. A neighbor now carries one connection to each controller. The top bit of the controller's ID makes a neighbor of v0.5.0 refuse a second one, instead of ending the first.

**Rejected:** Passing presence between controllers. It would add a replicated table with its own staleness to every cluster, for a rare partition.

**Without quorum.** Neighbors at first offered only current controllers, so two routers that reached different survivors still shared none. They now offer any controller whose lease allows dials.
To keep a fire free of polling, the query names the controllers that the router reaches, and the neighbor holds it until it has another. That also ends the query and answer every 5 s beside a minority that has quorum.
A tester (a model) saw a router wait 11 s for a controller after a cut that followed a loss of quorum: it had dropped an offer while its silent direct connection still existed. It now keeps that offer, and repeats a query whose controller it has lost. In the simulation that wait was 8 to 12 s, and is under 8 s (`TestCutAfterLossOfQuorumDelaysNoProxy`).
The check of lasting faults counts a controller behind a neighbor as reached.

**Not fixed:** A router asks only the neighbors that it dials, and they offer only their direct connections. In the planned topology an edge router dials transit routers of three regions, so that matters only if all of those are cut off from the other router's controllers too.

**Tests:** `TestRoutersThatReachDifferentControllersGetOneInCommon`, `TestRoutersThatReachDifferentSurvivorsFindNewHost`, `TestLastingFaultsLeaveHostsReachableThroughNeighbors`, `TestReturnOfControllersCausesNoProxyAttempt`, `TestRouterReachesAMajorityThroughOneNeighbor`.
