# An upgrade onto empty disks names no write in doubt (open)

**Found by** a model testing the operator's tools, from reading the code. Another reproduced it with real processes.

**How it showed.** All five controllers of v0.4.0 dropped a conditional write that created an identity, and a later `block` was acknowledged.
Each was then started with this release and an empty data directory, or replaced by a new member. The write was back, the `block` was no longer in force, and there was no `writes-in-doubt.txt` and no warning.
The upgrade of the changelog, which keeps the data directories, reports both.

**Cause.** The evidence of a [dropped write](bug-conditional-write-lost-in-replay.md) is the batches of the old process in its log file. A member with an empty disk receives only the entries.

**Why it is open.** The entries cannot tell an affected cluster from a healthy one in which two clients raced with one `expected_index`, and v0.4.0 sends no hash of its state.
A report from the entries alone was rejected earlier, because it alarms healthy clusters. Comparing the objects with those that a member of v0.4.0 serves could work, but is a new protocol. No code was tried.

**Test.** `TestKnownIssueEmptyDiskNamesNoWriteInDoubt`, an expected failure.
