# Restored access does not work beside a minority (open)

**Found by** a model testing failover.

**How it shows.** A permission is removed or a service is deleted. The routers of a client or a host then reach only a minority of the controllers, and the majority restores it. Dials fail until the partition ends.
In the data plane simulation that holds for a client's `dial` policy or block at its own routers, for a host's `bind` policy or block at the routers of either end, and for a recreated service.
If the minority has missed the removal too, a restored permission works within 3 s, and a recreated service still does not if the two ends are on different sides.

**Cause.** The router asks only controllers whose log ends with the denial, or lacks the new service's ID.

**Why it stays.** To that router, a restored permission looks the same as one that is still revoked. Only a relay of requests to the majority through other routers could tell them apart, and routers have none. No change was tried in code.

**Test.** `TestKnownIssueMinorityMissesRestoredAccess`. It also requires that a dial succeeds 10 s after the partition.
