# A stopping leader could hand over to a voter with a full disk

**Found by** a model reading the code for long uptime. It was not shown on real processes.

**Cause.** The successor was the reachable voter with the greatest index. One with a full disk cannot store its own vote, so the handover would fail and the stop would cost an election.

**Fix.** Such a voter is no candidate. It costs nothing.

**Test.** `TestSuccessorHasAWorkingDisk`.
