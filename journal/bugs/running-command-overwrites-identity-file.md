# A running command wrote its old identity over a new one

**Found by:** a model reviewing the fixes of CA rotation.

**Symptom:** `enroll --overwrite` gave a file to another identity while `audit` was following. At its next renewal, `audit` replaced the only copy of the new key.

**Cause:** Running commands had begun to renew, and saved without reading the file again.

**Fix:** A command leaves a file with another key unchanged, as the SDK does.

**Test:** `TestRenewalKeepsIdentityFileWithAnotherKey`.

**Cost:** None.
