What this says of the upgrade is superseded by [the offline conversion](../offline-conversion.md).

# A restart erased an acknowledged conditional write

**Found by** a model testing the log, from reading the store and then with real processes.

**How it showed.** `apply --expected-index N`, where entry N had changed nothing (a new leader's empty entry, a refused write), was
acknowledged. After a rolling restart it was gone at all five controllers. A follower that caught up in one batch dropped it with no restart.
The history's hash covers entries and not outcomes, so nothing noticed.

**Cause.** The store compared N with its own index, which passes an entry that changes nothing only at the end of a batch.

**Fix.**

- The store compares N with the index of the entry itself. The client was told the same: its controller had served N before it proposed the write.
- Until revision 2 is active, a controller [replaces N](upgrade-diverges-equal-states.md) with the index of an applied transaction before it proposes. The condition is the same, and a v0.4.0 member of a mixed cluster cannot misjudge it.
- Members exchange a hash of their objects, and treat a difference at one index as diverged histories. That finds a fork which a snapshot has made permanent.
- Where the bug had struck, replay restores the write, and a later write that was judged without it may now be refused. The first start
  lists both in `writes-in-doubt.txt`, and `cluster status` warns until the file is deleted.

**What did not work.** The first plan was to replay the log under both rules and report every difference. Two clients that race with one
`expected_index` leave the same log as a client that repeats its lost write, so that alarms healthy clusters. The log's entries cannot tell the two apart,
but the log *file* can: each record holds a commit index, and a start rewrites the file as one record. So the file shows the batches of the previous process.
Keeping the write dropped where the file shows that was rejected too. The evidence errs toward suspicion (one record can cover two batches, and a checkpoint
also rewrites the file), and acting on it could drop a write that was never lost.

A write that was lost before a controller's last snapshot is not restored, because its entry is gone. If every controller lost it, only the access log shows it.

**Tests.** `TestOutcomesDependOnlyOnTheLog` applies one random log, with every kind of object and update, in random batches with restarts.
`TestUpgradeNamesWritesInDoubt` and `TestDifferentStatesOfEqualLogsAreDetected` cover the upgrade.

**Cost.** Each written object is encoded and hashed once or twice more. One field in the peers' status, one in the log's metadata, and one in `ClusterStatus`.
