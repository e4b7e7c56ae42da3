# A removal counted a voter that could not write

**Found by** a model reading the code behind `cluster status`, and reproduced by one reviewing that fix.

**How it showed.** One of three controllers had a full disk. `cluster remove` of a healthy one was accepted, which left no majority that could store a write.

**Cause.** `CheckRemoval` counted every reachable voter.

**Fix.** It counts no voter whose disk is stalled or full. Such a voter can still be removed itself.

**Test.** `TestRemovalCountsNoVoterWithStalledDisk`.

**Cost.** A removal during a passing stall may get `CONFLICT`, and must be repeated.
