# A controller with an empty disk trusted a removed one

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** It accepted any controller certificate under the CA until its first renewal.

**Cause:** The list of revoked issuers reached the credentials file only with a rotation of the CA, and a start with no state replaced it with an empty one.

**Fix:** Each change of the list is saved, and a controller with no state keeps it.

**What remains:** A file that predates the removal. The thief of a member and the other members can then make the same claims, and nothing that the controller holds tells them apart.

**Tests:** `TestEmptyDiskKnowsTheRemovedControllers`.
