# Restored access does not work beside a minority

**Found by** a model testing failover.

**How it shows.** A permission is removed or a service is deleted. The routers of a client or a host then reach only a minority of the controllers, and the majority restores it. Dials fail until the partition ends.
In the data plane simulation that holds for a client's `dial` policy or block at its own routers, for a host's `bind` policy or block at the routers of either end, and for a recreated service.
If the minority has missed the removal too, a restored permission works within 3 s, and a recreated service still does not if the two ends are on different sides.

**Cause.** The router asks only controllers whose log ends with the denial, or lacks the new service's ID.

**Fix.** To that router, a restored permission looks the same as one that is still revoked, so it must reach the majority. It now [connects through a neighbor](../control-through-neighbor.md). A partition that cuts the links too still hides the restoration.

**Test.** `TestRouterOfMinorityLearnsOfRestoredAccessThroughNeighbor`.
