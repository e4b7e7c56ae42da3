# A restart beside a sole voter needed `trust-disk`

**Found by:** a tester (a model), on real processes.

**Symptom:** After a recovery in one region with `per_region`, a restarted standby never served again, and a restart of the voter ended quorum.

**Cause:** A sole voter could change the membership alone, so a restarted member waited for every controller, also the excluded ones.

**Fix:** A current sole voter is witness enough, because it takes part in every commit. Its own restart needs only the members of Raft, because [each change now has a second disk](sole-voter-acknowledged-from-one-disk.md).

**Tests:** `TestRestartsBesideASoleVoterNeedNoOperator`, `TestOldDiskOfASoleVoterWaitsForTheStandbyThatHoldsItsWrites`.
