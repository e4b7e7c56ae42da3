# The roles of an earlier membership kept a controller out

**Found by:** a tester (a model), on real processes.

**Symptom:** After a change from `per_region` to `all`, a controller that had missed it could not verify its disk beside three current voters. A copy from before it refused the recovery that status advised, for a majority that did not exist.

**Cause:** Peers named their voters only while there was a standby, so the member judged by its own old roles.

**Fix:** Every status names the committed voters, and a later membership overrides the own one for witnesses, status and recovery. The advice prefers a host that still holds its vote.

**Tests:** `TestStandbyThatMissedTheChangeToAllRestartsBesideThreeVoters`, `TestCopyWithEarlierVotersDoesNotRefuseARecovery`.
