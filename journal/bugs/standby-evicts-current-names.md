# With a full table, a standby refused current addresses

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model reviewing [the fix of the repetition](new-names-stop-repeated-broadcast.md), which caused it. No release had it.

**Symptom.** A gateway with a full table assigned 20 new names a second. After a failover its standby refused 11 to 40 of the 200 newest addresses.

**Cause.** The standby held as many announcements as the gateway holds names, and evicted by its own order. A repeated entry became the newest just before the gateway evicted it, and so displaced a current one.

**Fix.** The standby keeps a claim for each address, with room for two full tables, which is the whole default range. It drops one only for a new name of its own that finds no unclaimed address nearby, the oldest first.
A gateway no longer takes its own broadcasts for claims.

**Rejected.** Keeping a repeated entry's age: the gateway evicts by use, which the standby does not see.

**Test.** `TestStandbyHoldsCurrentNamesOfFullTable`. With real processes, 40 of 200 were refused before and none afterwards.

**Cost.** Up to twice as many entries; their memory was not measured.
