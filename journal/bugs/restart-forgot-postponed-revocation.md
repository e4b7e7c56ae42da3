# A restart forgot a postponed revocation of the signing keys

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** A member without a leader that saw its time step back, or fall behind its wall clock, revoked nothing if it restarted before quorum returned.

**Cause:** Both causes were kept only in memory.

**Fix:** They are stored in the metadata of the log.

**What remains:** A rebooted member serves until its wall clock has been compared with its peers', as the other members do, which accept the same tokens.

**Tests:** `TestRestartKeepsAPostponedRevocation`.
