# A recovery on a full disk hung, and completed after it had failed

**Found by.** A model testing the operator's tools.

**Symptom.** `cluster recover` gave no answer for 60 s, and reported `UNAVAILABLE` when interrupted. The operator recovered on another survivor. When the first disk had room, two leaders ran, and 6 to 13 of 20 acknowledged deletions were lost.

**Cause.** A member without quorum writes nothing, so it had not noticed its full disk. It entered the epoch in memory, repeated the write for ever, and ignored its peers meanwhile.

**Fix.** A recovery, and its dry run, first rewrites the log. An interruption cancels a recovery whose epoch is not being stored yet. If the epoch's own write is overdue, or the command is interrupted, the answer is `OUTCOME_UNKNOWN`.
An epoch that is still being stored yields to any other recovery. Status warns of a rival epoch.

**Rejected.** Returning to the previous epoch after a failed write: a write that reports an error may have reached the disk.

**Tests.** `TestRecoveryOnFullDiskFailsAndNeverCompletes`, `TestUnstoredEpochYieldsToAnotherRecovery`, `TestInterruptedRecoveryHasUnknownOutcome`.

**Cost.** One more rewrite of the log for each run of the command.
