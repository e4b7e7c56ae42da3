# A shortage of CPU must end by itself

[overload-control.md](overload-control.md) covers the controller. This is the data plane.

## The problem

`overload.yaml` on a quiet 8-core VM served 21% of the overload's 37,423 connects, although the machine can serve all of them. Intact streams stalled,
some ended with `CONFLICT`, and the `recovered` window had a p99.9 of 9 s. The profile was flat, so the fault was the order of the work and not one cost:

1. **Go's run queue has no priorities and no bound.** Each new dial did its public-key work at once, and lengthened the wait of every frame. A connect passes that queue about ten times,
   so almost every one was started and few finished in time.
2. **Timers bypass that queue.** A timer's goroutine runs next on its processor, while a readable socket waits for the poller and then for its turn. So timeouts fired
   on time for answers that were already in the socket. The detector's check for a late timer never saw it. Probes, repeated opens, resolves, TLS handshakes and moves followed.

## The decision

`internal/admission` measures one thing, a round: a byte through a pipe, the poller and the run queue, which is the path of a received frame.
A round admits four operations for each processor, so the rate of new work follows the CPU with no threshold. An answer is not overdue within 16 rounds.

## Each change by itself

All runs are `overload.yaml`, seed 1, once each, confined with `taskset`. The VMs' speed varied by 25% between runs, and the fast one is twice as fast.
Only the rows marked * ran side by side on one VM.

| Cores | Variant | Served in the overload | Recovered warm p99.9 | Streams |
|---|---|---|---|---|
| 8 | Before | 21% | 8,972 ms | 272 violations, some lost |
| 8 | Admission, newest first, round by `Gosched`, credit 1 | 100% | 88 ms | pass |
| 4 | The same | 61% | 1,082 ms | pass |
| 4 | Oldest first, a third of the deadline, credit 2 | 28% | 1,876 ms | 73 stalls |
| 4 * | Round through the poller, credit 4 | 29% | 895 ms | 46 stalls, up to 9.7 s |
| 4 * | The same with the grace | 44% | 102 ms | pass |
| 2, fast * | Newest first, credit 1; credit 4 | 37%; 40% | 2,427; 566 ms | 65 stalls; pass |
| 2, fast * | Oldest first, credit 2; credit 8 | 35%; 40% | 88; 93 ms | pass |

The rows from "oldest first" on also have two changes that were not measured alone: a router admits devices' TLS handshakes,
and a dial whose open is unanswered resolves after a quarter of its age instead of every 250 ms.

## Options that lost

| Option | Why not |
|---|---|
| Newest first | It serves more, and fresh calls quickly. But the backlog keeps the CPU saturated until its deadlines, 10 s after the load falls. A closed loop of callers starves its oldest member. |
| A fixed limit on the wait | It fails a burst whose caller allowed a minute. A share of the caller's deadline does not. |
| `Gosched` as the round | A saturated process polls the network only every 10 ms, 128 sockets at a time, so its backlog is in the kernel, where `Gosched` does not see it. |
| A smaller credit | No gain, and an application that hogs its processors makes every round 10 ms or more. |
| Running all timers late | It also delays acknowledgments and keepalives, and the detector would excuse every silence forever. |
| Refusing opens at the ingress | Not built. By then the client has paid for its hello, and its retries cost the ingress about as much as the open. |

A grace from the mean round alone, of at most 4 s, rose too slowly for a sudden shortage: links, control connections and streams were closed first.
It now also follows the present round, covers closing, and reaches 20 s.
That change was not measured alone on `overload.yaml`.

## The final code

| Run | Result |
|---|---|
| `overload.yaml`, 8 cores | Passes. 92% are served, the rest get `OVERLOADED`, and the recovered p99.9 is 94 ms. The VM was slower than above: `before` took 3.6 cores, not 2.9. |
| The same on 4 cores, of which `before` takes 2.7 | Fails. 29% are served, the rest get `OVERLOADED`, the recovered p99.9 is 175 ms, and 14 stalls of over 1 s are counted. |
| `region-fire.yaml --scale 0.03`, 8 cores, fast VM | Passes, with no failed connect. |
| The same, which needs 3.5 cores, on 2 from 10 s to 40 s | 7,538 connects fail, none that starts after 33.6 s. No stream is lost, but some stall for over 10 s. From 40 s to 50 s the slowest connect takes 164 ms. |
| The same on 2 cores throughout | **Fails**, in two runs. With five controllers running, most connects fail and often over 90%; with two, about half; with one, 1 to 30%. Some streams are lost. |

The last row is not solved. Its profile is flat, and mostly socket calls. The likely cause is that the work that nothing sheds takes about 2 cores by itself:
probe streams, keepalives, statuses, audits and closes, on a VM where a write costs about 70 µs. Rounds then take seconds, and admission leaves new work almost nothing,
so in those windows fewer connects succeed than a proportional share. Without admission the first 60 s were as bad.

Two more ideas gained nothing, and were removed:

| Idea | On 4 cores |
|---|---|
| A hop ignores a probe's delay that the grace explains, so its limit does not fall | 23% served against 29% beside it, and no change in the fire on 2 cores |
| A quarter of the deadline instead of a third | 24% and 31% served, and a recovered p99.9 of about 2 s in both runs |

Runs on 4 cores vary more than these variants do. Stalls of several seconds under such a shortage remain, and their cause has not been traced.

## The stalls and the lost streams, traced

Method: the first 90 s of the region fire, set up on 4 or 8 cores, confined to a fraction of them after 3 s and released at 75 s.
Temporary counters gave each process's frames by class, the waits in its schedulers and its loop, and every reset's cause. Each row is one run.

Established streams, closes, keepalives and controllers alone take about half of the scenario's CPU. On fewer cores than that, queues and stalls cannot be avoided, and only the rest is the product's choice.

| Cause | Evidence | Fix |
|---|---|---|
| Timers ran before waiting input | See above | [The event loop](event-loop.md). By itself it made `overload.yaml` pass on 4 cores, with 62% served instead of 29%. |
| A router read each link once in a round, like each of its thousands of devices | Rounds of 2.5 s, waits of 13 s at the neighbors, and with 27% of the cores 3,365 streams lost at the audits' timeout | Links, control connections and the router's timer have a queue of their own. 496 or more were still lost. |
| The grace ended at 20 s, and did not cover the limits that reset a stream | Rounds of 25 s, and hundreds of devices disconnected every second | It reaches 2 minutes and covers those limits. No device was disconnected, and 12 streams were lost. |
| A host gave up on a slow client after 26 s | The 12: its audits starved in the background class | It asks the ingress in the data class, and waits 5 minutes if that keeps the circuit |
| **A hop took its reader's wait for the CPU for a queue of the line** | A host's rounds took 0.5 s, its hops' limits were at their minimum, and frames waited 10 to 18 s | The answer to a probe reports that wait. The frames then waited 1.5 s. |
| A cold connect passed the admission queue three times, each with a shorter timeout than the queue's wait | 3% of cold connects were served, and 32% of warm ones | The earliest timeout goes first, and later steps go ahead. Both are at 51% now. |
| A host's handshakes got 16 turns in a round, and late handshakes lengthened the rounds | After the release, 8 cores stayed full at 71 to 80 writes for each connect, with 3% of the host's CPU in handshakes | Handshakes take turns with the loop. The host tells the client that it holds its open, which gave 64 writes. |

Admission's floor of 100 calls a second for each processor was by the wall clock, so a process that got no CPU admitted everything. It now follows the CPU time used.

**Not solved:** with a quarter of the initial circuits, most connects need a handshake. At scale 0.08 that fills 7 or more of 8 cores, and after the release the run stayed saturated, with a median of 2.5 s.
The system gives each process's threads an equal share, so the one hosting process got 1.15 cores, and the others spent theirs on repeated opens, resolves and the ingresses' probes of listeners.
The same variant at scale 0.06, which needs 5.9 cores, was normal 3 s after the release. An ingress that learned a listener's present delay would send fewer probes, but most listeners are too rarely dialed for that.

Wrong guesses: a garbage collection behind the stalls of 12 s, and the hosts' probes, which are a quarter of a starved router's frames but do not decide the outcome.

`site-outages.yaml` was void because both ends of about 2,000 TLS handshakes, after the pause and after the power cut, run in the process that also starts the arrivals. Its lag is 345 and 49 ms in those seconds and under 8 ms in the others.
It passed on 4 cores with a p99 lag of 9.7 ms, which is close to the limit. `hot-service.yaml --scale 0.25` passed with 1.6 ms, and had 4.9 ms before the event loop. At scale 1 it needs about 7 cores, and was not run.

## The results

The fire is its first 90 s at scale 0.04, which needs 3.0 to 3.4 cores after the fire. It was released to 4 cores at about 75 s. The VM's other cores were busy.

| Run | Served after the fire, warm; cold | Streams lost | Warm p99.9 from 5 s after the release |
|---|---|---|---|
| `overload.yaml`, 4 cores | 75%; 85% | 0, and it passes | 90 ms |
| The fire on 2 cores, 36723cb | 51%; 52% | 0 | 133 ms |
| The same at 1aa2354 | 70%; 70% | 0 | Still overloaded. The processes used only 2.1 cores, so the release may have failed. |
| The same again | 88%; 86% | 0 | 974 ms, none failed. The VM's load average was 96, and the processes used 2.85 cores. |
| The fire on 1 core, 775856d | 8%; 8% | 2 | 131 ms |
| The same at 1aa2354 | 5%; 5% | **14** of about 74,000 | 860 ms, none failed |

On 2 cores streams still stall, for up to 2 to 10 s, so P5 fails in those runs.

The 2 streams had measured a round trip of 39 s, and then waited as long to probe a dead route. A sample now counts as at most 4 s or twice the timeout.
**The 14 are not traced.** Those in the log belong to two devices, and their hosts had reset them. Probably those devices lost their connection, and could not resume within 26 s while a round took 10 s or more.
