# `audit_file` showed no sign of a crash

**Found by** a model testing the access log. A controller's start stored `dropped` events that its `audit_file` never got.

**Cause.** The file subscribed after the stores had opened and published them.

**Fix.** It subscribes first.

**Test.** `TestAuditFileHasTheGapOfAStart`.
