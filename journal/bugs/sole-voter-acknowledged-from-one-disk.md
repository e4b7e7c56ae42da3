# A sole voter acknowledged writes from one disk beside running standbys

**Found by:** a tester (a model), on real processes.

**Symptom:** With `per_region`, a removal, a recovery or a restore left one voter. It acknowledged a deletion alone, and after the loss of its disk the deleted identity logged in.

**Cause:** Raft commits at a majority of the voters, and learners do not count. A removal did not check how many voters remained.

**Fix:** A sole voter withholds its own acknowledgement from Raft until a learner has sent one, so nothing commits, and no read shows a write, before two disks hold it. With no usable learner it refuses writes and permits a recovery. A removal that would leave one voter beside other controllers needs a current replacement, which is promoted first.

**Rejected, by reading:** Delaying only the answer lets a read show a write that one disk holds, and lets the voter add members alone, so its restart would still need every excluded controller. Promoting standbys was [tried before](../voter-placement.md).

**Failed attempts:** The first version let changes commit alone only if every learner had lost its disk. With one standby dead and the other emptied, nothing ever committed. The second exempted only changes of membership, and seed 98 showed a restarted leader that could not commit the first entry of its term, and so proposed none.

**Found by the new seeds:** In seeds 1 and 871 of `TestSeedsWithASoleVoter`, the voter had an old disk that no counter exposed, and its standby had compacted the missing entries. It waited for ever, and status suggested `trust-disk`. A sole voter that learns of committed entries beyond its log, and cannot copy them, now gives up its vote, so that a recovery is permitted.

**Found by a tester (a model) in this fix:** A restarted, trusted voter and its standby each waited for the other, because the voter's renewal needs that standby. A sole voter that leads now counts as current. The removal of the last standby left one disk, and is refused.

**Found later:** [No controller could join while every standby was down](sole-voter-admitted-no-controller.md).

**Cost:** A write at a sole voter waits for a standby's sync. If every other controller is lost for good, writes need a forced recovery.

**Tests:** `sole_voter_test.go` in the consensus simulation, and the checker "P1 second disk" of every seed.
