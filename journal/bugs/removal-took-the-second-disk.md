# Removals took the second disk of a sole voter

**Found by:** a tester (a model), on real processes.

**Symptom:** Two overlapping removals took both standbys, and the voter then acknowledged writes alone. One removal took the only running standby beside a dead one, and writes stopped.

**Cause:** The removal of a learner counted any other learner, and its transaction did not depend on that one, as the removal of a voter does on the other voters.

**Fix:** Such a removal depends on the voters, and beside a sole voter on another learner that has a current lease and a working disk.

**Test:** `TestRemovalOfAStandbyDependsOnAnotherThatRuns`.
