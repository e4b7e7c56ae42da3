# Starved links in a saturated process

## Problem

`scenarios/overload.yaml` [regressed](small-scenarios.md). It runs in two ways: *pinned*, on 8 cores of which the devices have 5, and *shared*, on 4 cores.
The guess was that a starved device process took its own lateness for the network's. In the pinned run that was wrong: the devices used a third of their cores.

## Cause

Counters in a throwaway build showed, for each second of the pinned overload:

| | Before | After the fix of the reads |
|---|---|---|
| A pass over an access process's input, mean | 130 ms | 6 to 52 ms |
| A hop's probe beyond its round trip, worst | 12 s | 2.2 s |
| Handshakes that the hosts completed | 470 to 820 | 1,130 to 2,710 |

A probe that takes a hundred passes waits for something other than the processor. A reader yields before each read, so that other readers share its writes.
On a real socket the next read takes all that has arrived. `faultnet` returned one write of the peer, and TLS asked for little more. So a link carried about one write in each pass, as did each device.
Its limit then fell, its queue grew to 12 s, and every stream probed. The event loop had had no such yield.

`faultnet` now returns all that has arrived, and a reader without a descriptor does not yield after a full read. **This is mostly a gain of the simulator:** a real socket never had the fault, though a connection from `sdk.WithNetwork` could.

## Each change

Connects that failed in the overload, of about 37,200. Rows are cumulative, with one run of seed 1 each, the two columns side by side on a shared machine. The second row ran a copy of the scenario with shorter quiet windows.

| | Pinned | Shared |
|---|---|---|
| v0.3.0's product (b970a67) | 0; median 834 ms, p99 8.0 s | 943 |
| 8fe7385 | 19,579 | 10,587; void, and P5 fails |
| Whole reads (6045c79) | 9,134; median 232 ms | 2,027 |
| A reported delay postpones every repair (62b9d98), and rounds of 4 ms | 5,996; median 132 ms | 3,494; void, and P5 fails |
| Rounds of 5 ms, the pacer below, and all else that changed up to 83b2d21 | 12,857; median 679 ms | 14,829 |

Both runs of the last row pass, and each failure is `OVERLOADED`. Some refusals are intended, where v0.3.0 queued for 8 s. But the pinned figure doubled in the last row, and I did not find out whether noise or a change did that.

In the shared run the guess was right. Thousands of devices share one run queue, which reached 10 s. A client has no state from which to bound its neighbors, and must not refuse its own work.
So the simulator now starts the connects of an overloaded window in turns with its input, as the SDK's gate did. The wait counts as latency, and a shed connect as a failure.
**That pass is the simulator's too.** A real program with thousands of clients on too few cores must limit its dials itself.

## Shorter rounds

An established stream waits about four rounds for an echo. With rounds of 4 ms instead of 10, an ingress at 28,000 connects a second had an echo p99 of 116 ms instead of 167, and served 16,500 instead of 18,800.
Those are single runs on a nearly saturated machine. A host's went from 46 to 105 ms, at different loads. 5 ms was chosen, with which the model's goodput for sources that never return is above 85% again.
Handshakes and idle resumptions aim at half a round, so their turns shrink before those of opens. That was not measured by itself.

## A herd's residents

Their p99 was 555 and 1,394 ms with 12,000 displaced devices, but they shared a process with those, whose timers were up to 2.4 s late. In a process of their own it is 175 ms, so that gain is the benchmark's.
The router's rounds average 3 to 9 ms and reach 100 to 330 ms. Collections of a 430 MiB process on one core are the suspect, and no profile confirms it.

An idle resumption that has waited 13 s now joins the new opens, instead of being refused after 20 s and queued again. A keepalive, the hold-down and that wait end within the 26 s for which a host keeps the stream.
Starting it at once would have let any device bypass the turns with a flag.

## Smaller findings

- The 5,800 connection attempts after the power cut of `site-outages.yaml` match the search for a standby: 960 devices try each of their site's 6 routers once. The scenario passes on 12 cores.
- An idle client waited 0.5 to 1 s before it replaced a lost ingress, where v0.3.0 waited 0.1 to 1 s. That is restored. `host-speaks-first.yaml` was not run again.

## The last runs

[The manual](../docs/performance.md#overload) has the figures of 83b2d21's product, with seeds 41 and 43 and 300 identities, on which nothing was tuned. Two benchmarks ran at a time. These are not explained:

- An ingress on a quarter of a core passed 4,812 connects a second for 3 s. For 60 s it failed 42% and later 12% at that rate, 43% at 4,427, 11% at 3,448, and 0.7% at 3,172. The search ran out of time there.
  So it served fewer just above its capacity than at twice that. A level that overshoots is one suspect, and a machine that once stalled the generator for 4 s is the other.
- Beside the flood of unread downloads, the others' p99 was 516 to 693 ms, where no flood had caused more than 76 ms.
- Transit routers and egresses are still too cheap for five cores to overload them alone, even on an eighth of a core.
- `--node herd --standby` with 12,000 devices needs 24,000 sockets in one process, and ran out of descriptors. At 8a9e803 about 7,800 had found their standby before the loss, and 21 of the residents' 1,549 connects failed.

## The pacer was removed

The review found that the simulator's pacer (5bb1ad3) lowers the load that routers are offered, after a run had failed. It was reverted.
The figures above that include it are of a lighter workload, and `overload.yaml` on 4 cores still fails P5.
