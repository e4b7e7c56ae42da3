# An unwritable credentials file stopped promotions, or hid the later members

**Found by:** a tester (a model) for a full disk, and a model that read the journal and the documents for known bugs for a read-only file and a pipe.

**Symptom:** A leader whose file was on a full disk, or a pipe, promoted nobody and said nothing. With a read-only file it recorded nothing, so an old copy of a cluster of one led alone.

**Cause:** The driver retried a full disk for ever, and reported a read-only file as saved.

**Fix:** The driver reports each failure, and status shows it. The leader then promotes anyway, unless the cluster had one controller: only that copy names no peer to wait for. Such a cluster refuses `cluster add` while the file is read-only, and commits nothing beside a learner that it has not recorded.

**Rejected:** A sole controller with a read-only file could wait for `trust-disk` at every start. It cannot tell a restart from a copy, so either that or the growth must pay, and restarts are more frequent.

**A second fix, for clusters of several:** Copies of all members, all with read-only files, could still form their old cluster. Nothing that they hold differs from an honest restart, so again the growth pays: only a controller that can write its file accepts `cluster add`, and the command tries each.
One record is enough, because a restart of all members needs a report from each. The cost is that a cluster whose files are all read-only cannot grow until one is writable.

**Tests:** `TestLeaderWithFullCredentialsDiskReplacesAVoter`, `TestClusterOfOneGrowsOnlyIfItCanRecordThat`, `TestClusterGrowsOnlyIfAControllerCanRecordThat`, `TestClusterOfOneReliesOnNoMemberThatItCannotRecord`.
