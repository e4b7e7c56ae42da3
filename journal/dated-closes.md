# The ingress dates each close

**Problem.** A host that hears of a closed circuit after a cut must know when it closed. If that was at the cut's start, the stream must end within 50 s of it. If it was just now, the client has 26 s to resume.
The host guessed from whether the circuit had carried a frame since the cut, and an idle one has not. So one cut of 36 s, a neighbor's dial and a client's outage of 12 s reset a live stream.
An [earlier fix](bugs/healed-cut-delays-reset.md) of the opposite error, a reset after 51.9 s, had been undone because it made this worse.

**Rule.** Each report of a closed circuit carries a lower bound of its age. The deadline of a silence applies only to circuits that closed before it ended, and never within 26 s of the close.
That replaces the set of circuits heard since the silence, and lets the undone fix return.

| | Before | After |
|---|---|---|
| Live streams reset, of 72 timings with one or two cuts | 27 | 0 |
| Latest reset of a dead stream, in 12 timings | 51.9 s | within 50 s |

**Choices.** An age needs no shared clock. The ingress keeps the dates for 50 s, and at most 65,536. A dropped date counts as the newest dropped one, so an overflow can only delay a reset.
A missing age, from an older ingress, is 0: its streams are never reset early, and after a cut up to 26 s late. Keeping the old guess for those would have kept its bug.

**Cost.** A map entry for each circuit that closes with an error, and up to 3 bytes for each in a report.

**Tests.** `TestCutsDoNotShortenResumptionOfIdleStream`, `TestLateAuditAfterCutDoesNotDelayResetAtHost`.
