# An election waited for a log whose holder could not win

**Found by.** A model testing the replicated log.

**Symptom.** After a power loss, four healthy controllers of five elected nobody for the 40 s observed. The fifth held one uncommitted entry, and had a full disk or had died again. In the simulation a learner that did not know of its promotion had the same effect.

**Cause.** A restarted member refused every candidate that was behind any peer that it had heard, and only that peer could be such a candidate.

**Fix.** After 3 s without a leader, members copy a later log, with its commit index, from a reachable peer. A peer that is gone, or supplies nothing for 3 s, no longer counts if the candidate matches peers that include a member of every majority.
A member that replaces entries moves to a new term, because an unheard leader may hold its acknowledgement of them.

**Rejected.** Ignoring a peer whose disk is full. In a cluster of three it may be the only intact holder of an acknowledged write.

**Tests.** `TestFullDiskWithLongestLogBlocksNoElection`, `TestFourOfFiveElectWithoutTheLongestLog`, `TestPromotedLearnerWithLongestLogBlocksNoElection`.

**Cost.** Two protobuf fields. Such an election starts 3 to 6 s later than an ordinary one.
