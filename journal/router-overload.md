# Overload behind the ingress

This follows [admission-at-the-bottleneck.md](admission-at-the-bottleneck.md).

## Problem

At ten times their capacity a real transit router served 2% of it and an egress 9%, and neither was normal 5 s after the load. An ingress failed 12 to 42% of its connects at its searched capacity.
The generator was saturated in those runs, so the guess was that they measured the machine. That was wrong: with a slower router, and a generator lag of 15 ms, the goodput was still 8%.

## Method

Busy loops beside the node (`--competitors`) stopped it for several of the kernel's ticks at a time. `--cpu-share` replaces them with a real-time process that leaves the node slices of 0.4 ms.
Slices of 60 µs, tried first, went mostly to the switches. A plain loop gets 23% of a core at a share of 0.25, and 8% at 0.1.

The causes were read from counters of frames, rounds and levels in a throwaway build. Its machine was shared, and the cost of a write varied threefold, so the runs below show only large effects.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| An ingress kept a router's level for each listener and route | Four listeners and two routes gave a device eight times its share. A listener not dialed in the last 1.5 s had no level at all. | The level is kept for the path to the router. Devices share it among listeners. |
| Devices learned of a rise only from answers, which waited in the router's queue | 1,260 opens a second arrived under a level that allowed 44 | The ingress refuses an open whose device knew under half of the level |
| Dropped opens came back until their deadlines | Up to 130 repetitions for each new open. They drove the level to 60 s, long after the load. | An open that has waited 0.2 s moves to a second queue, and its ingress sends no repetition |
| The onset's excess stood in front of every new open | A queue of 3 s, in which each open timed out | The same second queue |
| Pings for opens that waited at the ingress | 1,500 a second from 200 devices. Turns fell to 8, so the queue stayed. | No ping for new work within 0.5 s while the ingress has a level. Streams with data ping as before. |
| Turns shrank although the pass itself was long | With rounds of 20 to 30 ms at any length of turn, the capacity fell from 4,700 to 450 a second, and stayed there at half the normal load | Rounds of 12 ms instead of 5, and a quarter more than the pass if that is longer |
| A stall made the first level ten times too strict | The ingress was then 30% busy for 0.8 s, and dials expired | The first estimate counts the rate before the stall |
| Held dials left newest first | A backlog that drained in a second lost its oldest dials | Oldest first, until one expires |
| A slow route was replaced although a level explained it | Its successor got every waiting open at once, with no level | Such an answer does not count as slow |

The simulation had missed the first four, because it had one listener and a capacity of at least 1,000. `TestRouterOverloadWithManyListenersEndsWithItsCause` has twelve and 400. At ten times the load, on four seeds:

| | Transit | Egress | Normal 2 s later |
|---|---|---|---|
| Before | 10 to 21% | 6 to 8% | At most one dial of about 100 |
| With the first five changes and the held dials' order | 100 to 104% | 75 to 108% | 3 of 8 |

With all of them, 17 of 24 seeds are normal after 2 s in both roles. In the other seven, 1 to 40% of the next half second's dials take over 140 ms, mostly because the second queue is still draining.

| One change by itself | Without | With |
|---|---|---|
| The second queue, at a simulated capacity of 400 | Not measured at that capacity. At 200, the goodput at 10x was 1 to 47%. | 102 to 121% |
| The remembered rate and the slow route: dials that fail at 85% of the capacity after a stall of 150 ms, in twelve simulations | 874 | 178 |
| Rounds of 15 ms instead of 5: goodput of a real transit router at 3,000 and 15,000 a second | 800; 700 | 2,400; 2,250 |

## What failed

- **Turns of at least 32.** On real routers that did as well as longer rounds. In the simulation, where each open has a cost and a pass has none, the mean goodput fell from 115% to 69%, and 9 of 24 runs did not recover.
  So the scheduler measures the pass. Its first form averaged the rounds, and stopped learning as soon as the turn grew, which left no margin.
- **A damped level** (half the proportional gain, or a shorter lag) served 70 and 83% for sources that never return, where the test asks for 85%.
- **No level for a backlog under 120 ms of the recent rate.** A pause of a slow ingress causes a level, whose held dials raise the p99 to several hundred ms. This guard passed the model, but real runs just above
  the capacity failed 1,643 and 47 connects with it, and 848 and 0 without, on a noisy machine. It was not committed.
- **0.1 or 0.4 s before an open is late.** With 0.1 s a slow router fed its second queue all the time. With 0.4 s the goodput of a 3 s overload fell under 60% on 2 of 24 seeds.

## `overload.yaml` on four cores

It still fails P5. Idle, its 26 processes took 2.7 to 2.9 of the four cores of that shared machine. In the overload a process of 1,800 devices has a run queue of up to 18 s, and its streams wait in it. No router can see that.

A dial could wait while the runtime reports over 64 runnable goroutines for each processor. That needs no shared state and refuses nothing. One run each:

| | Stalls of intact streams | Longest listed stall | Failed, of 37,177 |
|---|---|---|---|
| No wait | 291 | 7.2 s | 25,750 |
| Waits that double from 60 ms | 10 | 1.6 s | 24,433 |
| Waits that triple from 100 ms | 128 | 4.6 s | 17,569 |

A dial's public-key work follows its resolve by a round trip, so each moment with a short queue lets thousands through. Neither passed, and an application with a long queue of its own would have lost its dials, so it was not committed.

## A herd

Displaced devices wait for their handshakes in the order of arrival, most of them in the kernel's accept queue. A connect with a deadline of 5 s therefore fails unless its device is near the front.
A device cannot say that it has a waiting dial before its handshake, and refusing idle devices would leave the last of them to a backoff of up to 32 s. This is not fixed.

`TestDisplacedDeviceWithDeadHostsCausesLittleWork` counts the work for 14 devices with seven dead hosts each, over 10 s and on three seeds: 1.2 controller requests and 8 to 13 writes to each device.
The router writes 13 to 17 times more for each, on links and to controllers, heartbeats included. If it has just started and lacks the ticket, each stream's resolve asks a controller: 7.5 requests.

## Smaller changes

A link now publishes its own entry of the forwarding table, in a `sync.Map`. The whole map used to be rebuilt at each change, which was quadratic at a transit router's start.
The fair queue uses `container/list`, for 32 lines less and one more allocation for each value that waits.

## A second collapse: turns that shrink when writes become slow

On a virtual machine whose other cores were saturated, a socket call cost 17 to 130 µs from one second to the next. There 4c92706 still collapsed: an egress on 0.12 of a core served 15% of 3,200 a second
at twice that load, and was not normal 4 s later. System calls took 62% of its profile, and the router's own steps 15%.

The trace showed turns of 8 opens in rounds of 40 to 70 ms. Each long round cut the turn by a quarter, and the pass is measured only at the shortest turn. Eight opens share no writes,
so the capacity fell to 200 to 500 a second, and the level held the load there.

| Option | Goodput at twice the load, old; new | Echo p99, ms | Simulation with twelve listeners |
|---|---|---|---|
| Rounds of 30 ms | Egress 53; 166%. Transit 22; 54%. Ingress 57; 58%. | 76; 184. 76; 156. 65; 211. | Not run |
| Rounds of 30 to 90 ms | Transit 58; 121% | 47; 97 | Fails, with 59 and 61% |
| No turn below 18 ms of the peak rate | Transit 100; 145%. Ingress 91; 120%. | 205; 297. 97; 163. | 14 of 20 seeds pass, and one falls to 60% |
| **The same, with a peak that rises over 1 s and falls over 10 s** (dbe5a49) | See the last section | | 15 of 20, as before |

Each pair is one run of 6 to 12 s. The first and third rows ran side by side on five cores each. The floor costs echo latency, and I took that over a collapse.
Busy loops of idle priority on the other cores, tried in the second row to make wake-ups cheaper, did not remove the variation.

In the five seeds that still fail, the second queue is draining: a 3 s overload at ten times the capacity keeps a router busy until 5 s after its onset. Shorter turns for that queue
raised the goodput by up to a fifth, but 14 of 20 seeds passed with turns of 4, and 5 with turns of 2.

## Two more faults

| Fault | Evidence | Change |
|---|---|---|
| Short stalls kept a level from ending while it fell to microseconds. It then needed seconds to rise. | A real queue of 0.6 s under a level of 14 ms. In the model, 4 µs after 300 ms at ten times the load. | A backlog restarts a level that is under an eighth of the first estimate (dbe5a49) |
| An established stream postponed its repair by four times a reported queue delay, although only new work waits there | With a reported delay of 1 s, a simulated stream had not left a dead transit router after 1 s. This fits the stalls of 4.9 s in [promise-check.md](promise-check.md), which I did not run again. | At most 0.5 s (c4c0930) |

My first test of the level, two overloads 0.6 to 2 s apart, passed without the fix. One quiet second does not lower a level that far.

`overload.yaml`, seed 5, once each on c4c0930's changes: on six cores no stream stalled, 518 of 37,106 warm connects failed, and the window after it was normal.
On four the run is void, with a generator lag of up to 15 s. 205 streams stalled, and the last connect failed 7.5 s after the load fell.

## Runs of 34e1c58

These are single runs of commit 34e1c58 with 260 identities, on 10 cores of a busy AMD EPYC virtual machine whose speed varied severalfold. An idle echo's p99 was 2 to 12 ms.

| Node | Base rate, connects a second | Replies within 1 s, of that rate | Echo on established streams, p99 | First normal second after the load | Last 250 ms with a p99 over 100 ms |
|---|---|---|---|---|---|
| Host on a core, with a handshake for each connect | 1,483 | 141%; 126% | 29 ms; 51 ms | 0.75 s; 1.25 s | 0.75 s; 1.25 s |
| Egress on 0.13 of a core | 4,427 | 110%; 93% | 85 ms; 120 ms | 0.75 s; 0.75 s | **7 s**; 0.75 s |
| Transit router on 0.11 | 2,847 | 132%; 172% | 84 ms; 103 ms | 1.25 s; 1 s | 1.25 s; **9.25 s** |
| The same again, at 10 times, with a trace | 2,847 | 87% | **257 ms** | 0.75 s | **14.75 s** |
| Ingress on 0.22 | 1,617 | 188%; 190% | 81 ms; 88 ms | at once; 0.75 s | none; 0.75 s |
| The same, from the rate that it had served | 3,000 | 87%; 87% | 110 ms; **1,388 ms** | 0.75 s; **2.25 s** | 0.75 s; **5.5 s** |

No stream was lost. Routers used at most 60 MiB, and the host 277. In the traced run, 82 of 20,000 later connects took 100 to 143 ms, and none failed.
For 60 s at the base rate itself, the six rows failed 0.04%, 3%, 12%, 8%, none and 28% of their connects.

Of 12,000 displaced devices: all attached in 10.0 s, all streams moved in 10.8 s, and none was lost. Meanwhile **802 of their connects failed.** The router's own devices had no failure, and a p99 of 141 ms over that minute.

The searches used seed 61, the 60 s runs seed 62, and the two second runs and the region's fire seed 63. Nothing was tuned on those, or on 260 identities.
The other 22 cores ran other loads. The hypervisor took 0.45 of these ten cores during the traced run, and 3.8 after the region's fire.

| Miss | What is known |
|---|---|
| Slow connects return after a normal second, in 4 of 11 overloads | Only the transit router's second run was traced, for this purpose. Its queue was empty after 0.9 s. At half of its base rate it still used its whole share, and managed 380 to 1,450 socket calls in 250 ms. In the slow intervals rounds took up to 86 ms. No long run at half the rate without an overload was made for comparison. |
| Echoes of 110 to 257 ms | Shorter traces of a tenfold onset show about 9,000 opens arriving before the level takes effect, and rounds of 100 to 220 ms for 0.8 s while they are read. The floor on a turn also lengthens each round. |
| The ingress's 1,388 ms and 2.25 s at 30,000 a second | Not traced. It had failed 28% at its base rate in that run, so its true factor was about 14. |
| Failures at the base rate | The searches were too short for a machine whose speed varied. The first ingress search erred the other way, so its true factors were about 1 and 5. |
| 115, 25 and 603 connects failed with another error than `OVERLOADED`: the transit router's first run at 10x, and the egress at 2x and 10x | Not traced |
| 802 connects of displaced devices, and the residents' p99 of 141 ms | The order of handshakes, above, and [collections](displaced-devices.md#the-generators-ports) |
| 11 to 15 writes to a displaced device with dead hosts, on six seeds, for a target of 10 | Not traced. 4c92706 has 10 to 15 on the same seeds. Both cause 1.2 controller requests. |

The controller's base rate was 4,500 without a search. It served 7,800, so its true factor was about 6. The region's fire ran without pinning, and its cold connects after the redials had a p99.9 of 586 ms, for a goal of 300.

## Runs of 2ae6038

[The measurements](v0.4-measurements.md#overload) have these, with seeds 71 and 72. The test suite ran beside them. Each node first got 60 s at half of its base rate, as a control.

- After the control the transit router and the egress had no slow interval, the ingress had one after 1 s, and the host had them to the end. So the host's recovery shows mostly that its search overshot: it served 1,800 to 2,000 a second.
- **The transit router's slow recovery from ten times its load is real.** All three runs of it missed the 2 s, and its control was clean. The second queue, whose opens live for 5 s, is the first suspect, as in the five seeds above. In this run 3,777 connects failed with another error than `OVERLOADED`.
- **So are the ingress's slow echoes at about 27,000 opens a second,** which both such runs show. This time the generator lagged by 0.3 s, and it also holds the echoing clients, so the cause may be at either end.
