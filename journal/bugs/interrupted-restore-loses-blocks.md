# An interrupted restore lost the pending blocks

**Found by:** a model testing the operator's tools.

**Symptom:** `restore` was killed between two writes. A repeat was refused, and the controller started and let a blocked device log in.

**Cause:** The blocks were written after the log, whose write makes the directory count as restored.

**Fix:** The blocks are written first, with the directory locked and known to be empty.

**Test:** `TestFailedRestoreCanBeRepeated`.

**Cost:** None.
