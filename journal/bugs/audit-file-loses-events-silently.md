# `audit_file` lost events with no `dropped`, and got corrupt lines

**Found by** a model testing the operator's tools. The file's disk was full during 40 writes. After space was freed and the controller restarted, 25 writes were missing with no `dropped`,
and the next event was joined to a cut line. A rotation after a full disk started the new file with half a line. With `access_log_size: off`, a crash left no `dropped` either.

**Cause.** The count of lost events and the rest of a cut line were in memory, and were written only with a later event. The crash markers belonged to the access log.

**Fix.** The writer tries once more at the stop. The file has markers of its own, in `DATA_DIR/audit-file-markers`, and a run is complete only if the file holds or counts every event and is synced.
On Linux each write reserves its space first, so a full disk cuts no line. If a line is cut anyway, a rotated file gets all of it, and a start ends it with a newline and records a gap.

Truncating the cut line was rejected: a shipper that follows the file would read all of it again, or miss the `dropped` that replaced the line.
The first notice of a start had sequence 0, which the subscription's filter hides.

**Test.** `TestAuditFileRecordsEveryGapAcrossRestarts`. The reservation was checked only with real processes on a full tmpfs.

**Cost.** An `fstat` and an `fallocate` for each write of up to 256 events, and a sync at the stop. With the access log on, a crash gives the file three `dropped` events, not two.
