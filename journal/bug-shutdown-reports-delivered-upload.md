# `Shutdown` reports a reset for a delivered upload (open)

**Found by** a model checking clients' records under random faults, four times in three runs.

**How it showed.** Six uploads waited for a paused server behind `host`. The client's only router was killed for 14 s, and the server read everything meanwhile.
All six `Shutdown` calls failed with `CONFLICT: the listener closed the circuit`. All succeeded after an outage of 2 s, with a second router, and if the server read only after the outage.

**Cause.** A host forgets a completed stream after 5 to 10 s (`endedRetention`), and a client tries to resume for 60 s. If the last acknowledgment is lost and the client returns later, nothing can repeat it.

**Why it is open.** The error is on the safe side, and `docs/sdk.md` permits it: the stream was reset before the client had the acknowledgment.
No change removes it, because a client that stays cut off [cannot know](bug-lost-last-acknowledgment.md) what arrived. A retention of 60 s would make it rarer,
but a busy host would hold up to twelve times as many ended streams and their keys, and there was no time to measure that. No code was tried.

**Test.** `TestKnownIssueOutageAfterDeliveryFailsShutdown`, an expected failure.
