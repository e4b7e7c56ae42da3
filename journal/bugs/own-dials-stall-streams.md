# A client's own dials stalled its streams

**Found by** [benchmarks](overload-still-open.md). In the simulation, a client that started ten times the dials that its CPU serves stalled its established stream for 18 s.

**Cause.** Routers and hosts start new work in turns with their input. A client sent each open at once, so the answers to thousands of them queued ahead of its streams' segments.

**Fix.** A client starts its dials through the same `overload.Scheduler`. It sheds none for its wait: a dial waits until its context ends, and has then sent nothing.

**Failed attempt.** At most 64 unanswered opens still stalled the stream for 3.4 s.

**A regression of that fix.** With turns of 8 dials, an application that kept its only processor busy started 743 of 1,000 dials in 5 s, because each turn waited for a time slice. An older reproduction script found it.
Turns of 32 start them all in 1.3 s. Of 24 seeds, the simulation's stream still stalls in 1 with turns of 8, none with 16 and 2 with 32. With 256 it did in 3 of 3. `TestBurstOfDialsStartsSoonBesideBusyApplication` shows it. The figures below are of turns of 8.

**Test.** `TestDialsOfClientWithoutCPUDoNotStallItsStreams`, whose longest wait is 0.2 to 0.8 s over six seeds. `TestDialsBeyondOneTurnWaitForInput` covers cancellation and `Close`.
With the real SDK, routers and host in one process on two processors, 15,000 concurrent dials delayed an echo by 0.56 to 0.84 s before, and by 0.13 to 0.17 s after, in three runs each. No dial failed.

**Cost.** One pass over the input for each turn of at least 32 dials. `BenchmarkConnect` took 1.18 to 1.25 ms before and 1.15 to 1.31 ms after, on a shared machine.
The scheduler's queue is bounded, and refuses a dial with `OVERLOADED` once 65,536 wait. Dials that wait for one login or offer still leave together.

**What stays.** A model reviewing the turns of 32 ran the simulation with 72 seeds. A stream's longest wait was 1.1 to 2.3 s, against 0.1 to 3.9 s with turns of 8, and no stream was lost.
About one seed in ten exceeded the limit of 2 s with either length. With the [tolerance](../repair-budget.md) none of 100 does, and `TestDialsOfClientWithoutCPUDoNotStallItsStreams` runs 30.
