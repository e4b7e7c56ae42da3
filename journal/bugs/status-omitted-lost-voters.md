# Status counted 2 voters in a cluster of 4

**Found by** a model testing the operator's tools.

**Symptom.** Two of four controllers started with empty disks, so there was no quorum. `cluster status` warned that a region "holds a majority (2 of 2 voters)", and `cluster what-if` said that the loss of a region keeps quorum.

**Cause.** Such a controller is joining, and no voter. Raft counts its former identity as one until a majority has replaced it, but both reports counted only the controllers that vote.

**Fix.** They count the former identity as an unreachable voter. So does the check for a majority that can write. The member's own row still says `non-voter`.

**Test.** `TestStatusCountsVotersThatLostTheirDisks` failed before, with both symptoms.
