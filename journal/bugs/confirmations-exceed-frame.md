# A batch of confirmations exceeded one frame

**Found by.** A model reviewing the [name hashes](diverged-permission-opens-other-service.md), which caused it. Shown only in a test of the gateway. No release had it.

**Symptom.** 256 sessions, each with 2,050 services and an attribute statement of 8 KB, got `INVALID_ARGUMENT`: the reply had 5.2 MB.

**Cause.** The hashes took the space that the limit on services had left for the statements.

**Fix.** The limit on services follows from the space that the statements leave.

**Test.** `TestConfirmationsWithAttributeStatementsFitOneFrame`.

**Cost.** Such a batch lists fewer services, so more of its dials ask a controller.
