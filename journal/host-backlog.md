# A host's backlog stands at its egress

## Problem

At full scale the hottest host [stalled for a second and never recovered](data-center-simulation.md#the-collapse-of-the-hottest-host). It announced no level, and three quarters of the failed connects waited for their whole deadline.
The run had no profile, and a paused host on one machine always recovered. There its lock was idle most of the time, so it outran any backlog.

## Method

One host behind 1,200 ingresses, with 24,000 devices, 1,000 connects and 1,300 echoes a second. The host is paused at 6 s for 1.5 s, and the run ends at 20 s.
A throwaway build counted the host's frames and its egresses' queues, and made the host slow: under its lock it spun for 40 µs for each frame in, 60 µs for each frame out and 100 µs for each new stream.
That lock is then 65% busy before the pause. Each figure is one run of seed 5, on 12 cores of a shared machine. Several were void for the generator's lag once they had collapsed.

A first build multiplied each hold of the lock instead. Its load followed the machine's noise, and two runs collapsed before the pause.

## Cause

The collapse looked as it did at full scale: no level, mostly `OUTCOME_UNKNOWN` and some refusals by the ingresses' throttle, and growing queues at the hosting routers.

- A hop keeps its queue at the sender. Each egress held 16 MB for the host, whose own queue of opens was empty.
- **Nine of ten frames that the host read were pings, probes and their answers.** Signaling may take three quarters of a hop's bytes, and a host pays by the frame.
  Each ping was answered quickly, so its stream sent a loss probe behind the data, and pinged again.
- Every sender stayed within its probe credit. A device that dials every 20 s never exhausts one, nor does an ingress that dials this host once a second.
- The host's own timers saw late acknowledgments, and sent 600 pings a second, of about seven frames each. Its timers were on time, so it had no grace.
- Every frame that had waited was marked. A mark drew an immediate acknowledgment, after which the reply needed one too.

## Design

| Change | Where |
|---|---|
| While small frames of 32 identities have waited for 100 ms, an egress drops 31 of 32 pings, probes and copies toward that host. Streams flag their pings, so that acknowledgments still pass. | `transport/backlog.go`, `egress/forward.go` |
| A ping or probe that does pass is marked, and gives the host the grace of a late process | `endpoint/dispatch.go` |
| The mark of a short segment travels with the next acknowledgment | `stream/machine.go` |

The host then gets about the frames that it would get without a queue, so the queue drains whenever the load is under its capacity. Above that capacity it reads opens faster than it admits them, and its own level applies.
The rule counts identities, so that one flood cannot make the egress drop the repairs of others.

| Build | Failed, of 19,924 | Normal again |
|---|---|---|
| Before | 10,921 | Never: under a tenth of the connects were served |
| No mark on a lone small frame, and nothing else | 10,846 | Never |
| Shedding and no such mark, without the grace | 290 | Failures end 8 s after the pause; connects are still slow at the end |
| Shedding and the grace, with the old marks | 582 | Failures end after 10 s; connects are still slow at the end |
| All three | 35, all `OVERLOADED` | Failures end after 6 s; no slow connect after 10 s |
| All three, with a level that rises faster (2b90f69), seeds 5 and 7, beside other load | 293 and 213, all `OVERLOADED` | No failure and no slow connect after 6 and 10 s |

With 65% of the lock in use and about 91% attainable, the pause's own backlog needs 4 s.
With 78% in use, a prototype of the three served 97% of the connects after the pause, and its queue was falling but not empty at the end.
At the host's real speed and 2,400 connects a second, the old code failed 10 connects after the pause, and the new one none.
In the data plane simulation, streams that use two thirds of a host's CPU stayed slow for up to 2 s after such a pause, until the [tolerance](repair-budget.md): `TestStreamsOfBusyHostRecoverFromItsStall`.
Small messages that exceed a host's line stall its streams, in a model whose line has one queue: `TestKnownIssueSmallMessagesFillLineOfHost`.

**The fix has not run at full scale,** and that the full-scale collapse had this cause is inferred from its symptoms. Pings of v0.3.0's clients have no flag, and are not shed.

## What failed

| Attempt | Result |
|---|---|
| Signaling gets a quarter of the bytes of small data frames, and is dropped when stale | Half of the connects were served, and the queue stayed full. A ping costs four frames, not one. |
| That, and marked opens slow the host's turns, so that it announces a level | Nothing was served. Reading and refusing filled the lock, and a level lasts 1.5 s, so it had expired at most ingresses before their next dial. **My guess that a level was the missing mechanism was wrong.** |
| Opens and signaling each share one ingress's turn, and are dropped when stale | It collapsed before the pause. Stale frames leave only when their turn comes, so they filled the quota. |
| They move to the background class during a backlog | 2,043 failed, and it did not recover. Dropped acknowledgments made the host ping. |
| The egress also drops first opens and acknowledgments, with the grace | 1,453 failed against 582. Each dropped open returns as two copies. |
| A reader that is behind postpones the host's next turn by 25 ms instead of 6 | 6,788 failed. A refusal costs that lock nearly as much as a connect. |
| The hop does not mark a circuit's only small frame | 132 failed. The receiver's rule does the same, and leaves the sender its signal. |

The ingresses' throttle for full lines makes two thirds of the refusals that remain, and the host's level the rest. A host's notices of its level, up to two for each open, cost a tenth of its lock during the drain.
