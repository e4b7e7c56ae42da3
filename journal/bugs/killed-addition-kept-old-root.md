# A killed `cluster add` left a controller under the old root

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** The command [undid an addition that a rotation had passed](addition-races-rotation.md), unless it was killed first. Its repeat then reported success.

**Cause:** Only the command compared the roots, and only after its own write.

**Fix:** The controller refuses a new member under a superseded root. A repeat of the command certifies a member that a rotation has missed.

**What remains:** If both writes are in flight at once and the command is killed, the member keeps the old root until either command is repeated. A condition in the log would need a new revision.

**Tests:** `TestAdditionThatIsKilledAfterAConcurrentRotationAddsNothing`, `TestRepeatedAdditionCertifiesAControllerThatARotationMissed`.
