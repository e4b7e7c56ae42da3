# `audit` printed one operation several times

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** 9 refused dials gave 12 events, one `block` gave five, and three calls with one request ID gave three writes.

**Cause:** A router repeats a denied request at the leader, and `block` goes to every controller. Each recorded its own event, and the merge knew only the duplicates of circuits.

**Fix:** The events of one operation carry one ID, and the merge omits those with the same outcome. Every controller still stores its event, so the loss of one disk loses nothing.

**Test:** `TestOperationAtSeveralControllersIsListedOnce`.

**Cost:** New fields in a router's request, in `BlockRequest` and in `AuditEvent`. The merge keeps a time with each key.
