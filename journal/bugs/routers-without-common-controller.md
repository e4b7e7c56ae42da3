# Routers without a common controller lost a service

**Found by:** a tester (a model), in a recorded history and then on real processes.

**Symptom:** With quorum and every link up, a host that had just bound was unreachable for as long as its router reached only two controllers, and the client's router only the other three.

**Cause:** A controller knows only the listeners of routers that it hears. A router used a neighbor only while it had no current controller at all, and then for one, chosen at random.

**Fix:** A router keeps connections to a majority of the controllers, through neighbors where it must. Two majorities share a controller. If fewer than a majority are current, each router takes all that are offered. A neighbor now carries one connection to each controller. The top bit of the controller's ID makes a neighbor of v0.5.0 refuse a second one, instead of ending the first.

**Rejected:** Passing presence between controllers. It would add a replicated table with its own staleness to every cluster, for a rare partition.

**Cost:** While only a minority of the controllers runs and has quorum, as with `per_region` after the loss of the largest region, each link carries a query and an answer every 5 s.

**Not fixed:** Neighbors offer only current controllers, so without quorum two routers that reach different survivors still share none. A router also asks only the neighbors that it dials.

**Tests:** `TestRoutersThatReachDifferentControllersGetOneInCommon`, `TestReturnOfControllersCausesNoProxyAttempt`, `TestRouterReachesAMajorityThroughOneNeighbor`.
