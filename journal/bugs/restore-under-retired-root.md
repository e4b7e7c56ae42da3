# Routers refuse a restore from before a root was retired

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** If the backup and every controller's credentials predate a retired root, routers stay offline after the restore.

**Cause:** The restored controllers hold only keys that the retirement distrusts. A thief of the old files holds the same, so routers must refuse them, and only the new root's key can tell the two apart.

**Outcome:** No change. The documented step, a repeated `rotate-ca` with both root keys and an admin identity of the backup's time, had no test, and now has one. The same holds for a backup whose controllers have all been removed, except that no such step exists: routers accept a new controller only from one that they trust.

**Tests:** `TestRepeatedRotationReturnsRoutersToARestoreUnderARetiredRoot`, `TestKnownIssueRestoreOfRemovedControllersLocksOut`.
