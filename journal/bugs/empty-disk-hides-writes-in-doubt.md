Superseded by [the offline conversion](../offline-conversion.md).

# An upgrade onto empty disks named no write in doubt

**Found by** a model testing the operator's tools, from reading the code. Another reproduced it with real processes.

**How it showed.** All five controllers of v0.4.0 dropped a conditional write that created an identity, and a later `block` was acknowledged.
Each was then started with this release and an empty data directory, or replaced by a new member. The write was back, the `block` was no longer in force, and there was no `writes-in-doubt.txt` and no warning.
The upgrade of the changelog, which keeps the data directories, reports both.

**Cause.** The evidence of a [dropped write](conditional-write-lost-in-replay.md) is the batches of the old process in its log file. A member with an empty disk receives only the entries.

**Fix.** A member that joins with an empty disk before revision 2 is active lists the writes from the first one that v0.4.0 could have dropped: an applied write whose
`expected_index` is above both the snapshot and the last applied write. This release proposes no such write before the activation, so a cluster that never ran v0.4.0 gets no warning.
No outcome changes.

**Cost.** The entries cannot tell a dropped write from one that was kept, so a healthy cluster of v0.4.0 can get the warning, which says "may have".

**What stays open.** The write is still restored, and the `block` still undone, as in an upgrade in place. Services whose IDs change are not recreated.
A member that is killed between its first write of the log and the end of its join saves no list. Neither does one that joins after the activation, which relies on the lists of the others.

**Test.** `TestEmptyDiskNamesWritesInDoubt`.
