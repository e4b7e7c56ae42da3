# Four losses of events left no record

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** No `gap` or `dropped` followed a start on an old copy of the disk, the deletion of `access-log/`, the stop of an owner within 30 s of its router's death, or the deletion of a router that held 50 unreported circuits.

**Cause:** Any state of epoch 0 with no log counted as a first start. The log trusted the copy's `closed` marker. Lost circuits were reported only when their records expired, and only if the controller held some.

**Fix:** Consensus tells the recorder whether the disk is new, and whether a witness has shown it to be an old copy. The gateway reports the circuits of silent routers when it closes, and each silent router that loses its key.

**Test:** `TestDeletedAccessLogLeavesGap`, `TestOldDiskCopyLeavesGap`, `TestUnreportableCircuitsAreAudited`.

**Cost:** The deletion of any stopped router stores a `dropped` event with `count` 0, because no controller knows whether it kept circuits.
