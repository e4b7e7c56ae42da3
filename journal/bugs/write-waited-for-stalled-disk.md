# A write that met a stalled disk waited 15 s

**Found by** a model checking clients' records against the promises.

**How it showed.** One follower's file system was frozen, and a write began within 2 s.

- With two other controllers dead, it got `OUTCOME_UNKNOWN` after 15 s, while later writes got `NO_QUORUM` at once.
- With all five running, the commands that had selected that follower waited 15 s and exited with 4, although the others had committed their writes.

**Cause.** A write in flight ended early only if a disk returned an error, so that a large write on a slow disk could complete. That spared every stall, whatever the write's size.
The client asked no other controller after an `OUTCOME_UNKNOWN` that came later than 800 ms.

**Fix.** A disk also counts as failed once a sync is 2.5 s overdue while another voter's disk works. A batch's size and a recent slow sync postpone that.
Peers learn it from the existing `disk_failed`, so a v0.4.0 member acts on it too. If a majority can commit without that disk, the answer has `Retry-After`.
The client then looks for a controller with a fresh lease until 800 ms after the last proof of quorum, and repeats the request there under the same ID.

**Rejected.** Ending every write at a stall of 2 s fails large writes, disks that are always slow, and a sole controller on a busy machine.
A write that began at 1.99 s would also find its controller's lease still fresh, and return to it.

**Test.** `TestWriteEndsSoonAfterADiskThatItNeedsStalls` and `TestLateOutcomeUnknownWithRetryAfterMovesToAnotherController`. `TestWriteWaitsForADiskThatMayOnlyBeSlow` guards the writes that must still wait.

**Cost.** A fast disk that suddenly needs over 2.5 s for a small batch cannot be told from one that has stopped. If the majority needs it, or the client uses no other controller,
the write in flight gets `OUTCOME_UNKNOWN` where it used to succeed late. For the same reason a write still waits up to 15 s if it is large, if every disk is stalled, or just after another stall: `TestKnownIssueWriteWaitsLongForStalledDisk`.

## The first fix ended writes after a stall of shared storage

**Found by** a model reviewing the fix.

**How it showed.** All five file systems were frozen for 3.5 s, and resumed within 0.4 s of each other. 35 of 48 writes in flight got `OUTCOME_UNKNOWN`, and none had before the fix. When all resumed at once, 1 of 48 did.

**Cause.** Another disk counted as working unless its last status called it stalled. So the first disk to resume made every other overdue at once, and a status that was 250 ms old could hide the start of a common stall.

**Fix.** Another voter's disk works if its counter has risen within 2 s. The first rise after a longer gap restarts the 2.5 s. None of 160 writes then failed.

**Test.** `TestWriteOutlastsAStallOfEveryDisk`.
