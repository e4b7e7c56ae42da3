# An upgrade lost acknowledged writes, because a revision's rules had changed

**Found by** a tester (a model), in a rolling upgrade of five controllers from 817368fd.

**How it showed.** A write that gave a key's device a second attribute, or that created an addressable service named `Printers`, was refused in the replay.
Every controller reported `diverged`, a blocked identity logged in, and later identities got other IDs. By reading, a snapshot with such a service did not load.

**Cause.** 817368fd already ran revision 3, and later commits added refusals and effects to that revision in place: the rules for names that a key took, the names of
addressable services (also in `ValidateObject`, which reads snapshots), the clearing of `self_enrolled`, and `has_narrow_condition`. No test replayed more than a few commands of a release.

**Fix.** Those rules are revision 4, and revision 3 is again the code of 817368fd. Until revision 4 is active, the proposer makes its refusals after a linearizable read.
The rules judge only what a transaction adds, so a manifest that repeats what revision 3 stored still applies.

**Why a revision.** A check before the proposal alone has a race with an enrollment, and cannot clear `self_enrolled`, which changes the state's hash.

**Test.** `TestReleasedLogsKeepTheirOutcomes` replays 24,000 commands that the store of 817368fd applied, with every kind of object and update and with mutated fields.
It compares each result, error code, state hash and snapshot. It failed for each of four rules when that was moved back to revision 3. `TestObjectsOfRevision3RemainWritable` covers the stored objects.

**Cost.** 817368fd cannot read the data or new backups once every controller is upgraded. Until then, a put waits for one more round trip to the leader.
