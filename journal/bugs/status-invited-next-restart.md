# Status invited the next restart too early

**Found by.** A model testing the operator's tools.

**Symptom.** A script restarted each controller, and waited for the previous failure tolerance. With 300,000 identities it restarted three or four within a second, and writes got `NO_QUORUM`.

**Cause.** A stopped peer counted for a second after its last status, and a restarted one from its first.

**Fix.** A peer stops counting when its control connection ends. The failure tolerance counts only voters that have quorum and a working disk.

**Failed attempt.** Applying the first rule to status alone: `cluster remove` then counted a voter that status showed as unreachable.

**Test.** `TestFailureToleranceOmitsARestartingMember`.

**Cost.** None.
