# A lifted block returned, and blocked the device's replacement

**Found by** a model checking a record of clients' requests. A controller that held the pending block of a name was down while the identity was unblocked, deleted and replaced. The others compacted their logs and restarted. It returned, and the new identity was blocked.

**Cause.** Only the time of the name's deletion ends such a block, and no snapshot held those times. They were also in a hash table in which one name could displace another.

**Fix.** The store keeps the last 65,536 deletions exactly, and writes them in the header of its stream.

**Rejected.** Comparing the block's time with an identity's creation would drop a valid block whenever the isolated controller's clock is slightly behind.

**Test.** `TestDeletionTimesSurviveASnapshotAndOtherDeletions`.

**Cost.** Those names are in memory, snapshots and backups. A snapshot of v0.4.0 has none, and a controller without the record errs toward denial.
