# Every controller audits each write that it applies

**Problem.** Only the proposer recorded a write's changes. After `OUTCOME_UNKNOWN` it watched for the write for a day, and [saved the watch in a file](bugs/write-event-named-request.md).
If it could not save that file, or got the write within a snapshot, no event ever named the changes. A failed disk causes both the unknown outcome and the failed save.

**Choice.** The command carries the actor's name and the request ID, and the event is a function of the log entry. Every controller that applies the entry records it, and the proposer itself records only failures.
The copies have equal `operation_id`, actor and detail, so the readers of v0.4.1 already merge them. The watch and `late-writes` are gone.

- The event has the entry's time. With the time of its record, a controller that catches up after a day would show old writes as new.
- A restart replays writes that are mostly recorded. It compares the last 4,096 with the access log, and records those after the last one that it finds.
  A file with the last audited index was rejected: it can reach the disk before the event does.
- A page of merged events kept the newest copy, and the next page then began with an older copy of the same write. The oldest copy now stays.

- A controller that replaced its disk applied the whole log since the last snapshot, and a followed `audit` printed all of those writes as new. The reader now omits a write whose index
  and time both precede its start. The index alone would hide a write that falls between the answers of two controllers, and the time alone one after a step back of cluster time.

**Rejected.** A `gap` event for each installed snapshot. The controller that made the snapshot has the events, and readers already name each controller that is unreached or removed, so the gap would be a permanent false warning.

**Tests.** `TestLateWriteOfLostProposerGetsAnEvent` and `TestReplayRecordsOnlyTheWritesThatTheAccessLogLacks`, which both failed before, and `TestPagesOfEventsHoldEachWriteOnce`.

**Cost.** Each write is stored at every controller, and appears in each `audit_file`. A write that a v0.4.1 controller proposes is still audited only there.
