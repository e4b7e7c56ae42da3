# `audit_file` showed no sign of a crash

**Found by** a model testing the access log. A controller's start stored `dropped` events that its `audit_file` never got.

**Cause.** The file subscribed after the stores had opened and published them.

**Fix.** It subscribes first.

**Test.** `TestAuditFileHasTheGapOfAStart`.

## The fix had a data race

**Found by** a model reviewing the fix, with the race detector, in that test and `TestAuditFile`. No release had it.

**Cause.** The file's writer read the log's sequence while the stores set it.

**Fix.** The subscription still comes first, and the writer starts once the log is loaded.
