Superseded in part by [stream outcomes](../stream-outcomes.md).

# `Shutdown` reports a reset for a delivered upload (partly fixed)

**Found by** a model checking clients' records under random faults, four times in three runs.

**How it showed.** Six uploads waited for a paused server behind `host`. The client's only router was killed for 14 s, and the server read everything meanwhile.
All six `Shutdown` calls failed with `CONFLICT: the listener closed the circuit`. All succeeded after an outage of 2 s, with a second router, and if the server read only after the outage.

**Cause.** A host forgot a completed stream after 5 to 10 s (`endedRetention`), and a client tries to resume for 60 s. If the last acknowledgment is lost and the client returns later, nothing can repeat it.

**Fix.** A host keeps an ended stream for 25 to 30 s. Retentions of 60 and 50 s were tried first, and failed `TestSimulation`, which requires that a listener frees everything within a minute.

**Cost.** At 2,300 connects a second in the simulated network, the live heap grew from 22 to 58 MiB, where the existing bound of 65,536 ended streams holds it.
The keys of an ended stream stay in memory for as long.

**What stays open.** A longer outage still fails `Shutdown`. The error is on the safe side, and a client that stays cut off [cannot know](lost-last-acknowledgment.md) what arrived.

**Tests.** `TestShutdownSucceedsAfterOutageThatFollowsDelivery`. `TestKnownIssueOutageAfterDeliveryFailsShutdown` is an expected failure with an outage of 40 s.
