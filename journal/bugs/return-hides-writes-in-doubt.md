Superseded by [the offline conversion](../offline-conversion.md).

# After a return to v0.4.0, the upgrade reported no write in doubt

**Found by** a model testing the operator's tools, with real processes.

**How it showed.** Four controllers were upgraded and returned to v0.4.0, which then [dropped a conditional write](conditional-write-lost-in-replay.md).
The second upgrade restored that write, and so refused an acknowledged `block`. There was no `writes-in-doubt.txt` and no warning.

**Cause.** The field that says that this release wrote the log was in `Metadata`. v0.4.0 copies that message with its unknown fields, so the field stayed set.

**Fix.** The field is in `LogBase`, which every release builds anew when it rewrites the log at its start.

**Tests.** `TestUpgradeNamesWritesInDoubt` now rewrites the log as v0.4.0 does. `TestRestartOfThisReleaseNamesNoWriteInDoubt` covers the other direction.

**Cost.** None. No release had the old field.
