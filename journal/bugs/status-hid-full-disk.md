# Status hid a follower's full disk

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** With one follower's disk full, `cluster what-if` said that the loss of another keeps quorum. After that loss every write failed, while status said `Writes: accepted` and named no disk. With one link cut, status advised replacing a controller that its table showed as ready.

**Cause:** Only the controller with the full disk warned of it, and status shows the leader's view. The advice came from that view too, before the client had merged the others.

**Fix:** Each member's status has `disk_stalled`, which peers already exchanged. The table, the warnings, `quorum` and `what-if` use it. The client derives the advice from the merged status, and names a controller that runs and is not heard.

**Test:** `TestPredictionCountsNoVoterWithStalledDisk`, `TestStatusAdvisesNoReplacementOfControllerThatAnswers`.

**Cost:** New field `MemberStatus.disk_stalled`.
