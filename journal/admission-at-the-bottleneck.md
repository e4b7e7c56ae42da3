# Admission at the bottleneck

**Superseded in part** by [admission-by-credit-and-share.md](admission-by-credit-and-share.md).

This replaces the design of [overload.md](overload.md), the pacers of [isolation.md](isolation.md), and the timeouts of [overload-control.md](overload-control.md).

## Problem

Each process admitted its own work, and nobody admitted its clients'. That looked right while simulated devices shared a process with their routers. With one node in each
process, `holdfast-sim bench overload --competitors 5 --duration 15s` on six cores showed this for v0.3.0 (bd0df5d), once each:

| Node | Capacity | Load | Goodput | Echo p99 | Streams lost | Normal within 10 s |
|---|---|---|---|---|---|---|
| Ingress | 3,105/s | 2x; 10x | 38%; 32% | 30 s; 35 s | 0; 0 | no; no |
| Host | 488/s | 2x; 10x | 68%; 13% | 22 s; 63 s | 0; 3 | no; no |

Meanwhile one busy goroutine in an application made the SDK refuse half of 1,000 dials.

## The design

- **Turns.** A server starts a few new operations, and then waits until the input that is ready has been handled. The backlog therefore moves from the kernel, where it
  is neither fair nor visible, into a queue that is both. The old gate did the same at the wrong end.
- **The level is an interval for each identity, not a share of the requests.** A share would refuse a quiet device as often as the one that floods. An interval gives max-min fair shares, and needs one timestamp at the source.
- **The newest held dial goes first.** With the oldest first, every admitted dial would have waited for nearly the whole timeout.
- **A burst is not an overload.** Dials that were all held within 0.75 s wait for as long as some succeed. Otherwise a program that starts 2,000 dials at once would lose most of them.
- **An ingress refuses the first open of a device that does not know a host's level.** Most devices dial too seldom to learn it from a reply. Pushing it to every device would cost a write each.

## Each change by itself

These are from the seeded simulation, where each frame costs CPU time: 23 clients, a capacity of about 1,000 connects a second, 40 ms between the regions, and 3 s of overload.
Rows are cumulative, and give the goodput at 2x and 10x. The first two are one seed, and the others the range of four. The first two also overstate the transit routers' capacity by half.

| Change | Ingress | Host | Egress | Transit | Normal 2 s later |
|---|---|---|---|---|---|
| Turns of 32, and a level from the last 50 ms | 94%; 83% | 104%; 87% | 74%; 17% | 22%; 11% | not behind routers |
| Turns that follow the round's duration, no repetition of a queued open, held dials leave gradually | 91%; 87% | 105%; 104% | 90%; 63% | 44%; 23% | the same, but for the egress at 2x |
| The level remembers the capacity, and assumes 250 ms of feedback delay | 99%; 100% | 103%; 96 to 102% | 90 to 100%; 56 to 66% | 79 to 97%; 57 to 65% | not behind routers at 10x |
| A router drops a second copy after 100 ms | | | 87 to 97%; 77 to 98% | 82 to 99%; 97 to 104% | 15 of 16 |

From here on each of 32 or 48 seeds draws its role, a capacity of 1,000 to 2,000, and a factor of 2 to 10.

| Change | Egress | Transit | Normal 2 s later |
|---|---|---|---|
| One route for each open while a router is overloaded | 102 to 133% | 85 to 116% | 27 of 32 |
| An open that can only be dropped waits 2 s, not 0.5 s | 76 to 122% | 89 to 112% | 48 of 48 |

Over 100% is possible because the capacity counts two copies of each open, and because replies that end just after the overload count.

## What failed, and wrong guesses

- **Transit routers are the hard case.** I expected the same scheduler to do. But forwarding an open is a tenth of what it causes, and the rest arrives a round trip later. An idle round
  lets the whole queue out, the answers flood the input, and the delay makes streams probe. That lasted at half the capacity.
- **Pacing the turns** at 1.4 times the estimated capacity should have cured that. It lost nearly everywhere, at three times the capacity above: transit 65 to 74% against 85 to 93% at 2x, ingress 79 to 89%, and
  six of eight runs behind routers at 10x did not recover. The first estimate is too low, and pacing keeps it low. It only halved the streams' worst delay. It was not committed.
- **Shedding sooner added load.** The opens that were dropped at the onset came back together every 2 s, on both routes, long after the load had fallen.
- **The lesser of two routes' levels** let the busier router stay over its own, because every open went to both.
- **A source that ignores its level raised everybody's,** since the arrivals never fell. The level now counts each source only up to what it is allowed. A device of v0.3.0 is such a source.
- **Keeping the stricter of two nodes' levels at the device** held it for 1.5 s after its end, and then released every held dial at once.
- **Letting the level fall four times faster** shortened the recovery of sparse sources by little, and made 2 of 48 other seeds fail.
- **A jump to a long interval when each queued task has its own source** cut the shed tasks from 4,151 to 2,943 in a model, and raised the goodput from 92% to 95%. It would also fail dials in a short burst, so it was removed.
- **A level for each listener** gave a client of 50 services on one host 50 times its share: 32% goodput at 10x with handshakes. The listeners of one process now share one.

- **Input before timers was not enough by itself.** I first deleted every allowance for a process's own lateness. A machine that was short of CPU as a whole then collapsed: its links flapped, and its streams probed.
  One measure came back, the lateness of the process's timer, which a router also sends in its heartbeats. I ran a 60 s data center fire at scale 0.02 on three cores, once each, and stopped the access routers of two regions
  for 0.2 to 0.7 s at a time for 25 s. Without it, links went down 621 times, 1,932 connects failed, and the run did not recover from the east's return. With it, they went down 336 times, none failed, and it was normal within 6 s of the return.
- **A queue of 10 ms is no backlog.** A router that shared its core never looked idle, so a burst of 1 s left a level for 12 s. A backlog now needs 30 ms and 16 tasks.

- **A stall looked like a tiny capacity.** An ingress with a sixteenth of a core failed 537 dials at about its capacity. The first level is now at most half of a dial's wait. That slows the reaction to sources that never
  return: the model's goodput in the first 5 s at 10x fell from 92% to 84%, and its test now asks for 80% instead of 85%. Letting the level rise three or four times in a step, or catch up while the backlog grows, brought the failures back.
- **A late open gave no sample of the round trip** for a while, by mistake. Its stream then probed through the same queue, and the routers' goodput in the simulation fell from about 100% to 56 to 81%.

- **Goroutines that wait for a lock are invisible to a round.** On six cores a host kept admitting streams while 8,462 goroutines waited for its lock. A turn now queues behind one group of them, which left 176.
  `BenchmarkBusyHost` at 20,000 opens a second then served 3,327 a second instead of 517, once each and on different cores. Its callers ignore the level, so its echoes still took 7 s at the median.

## What it costs

Without the pacers, a flood of opens saturates a host's processor where it used to be held to 2,000 a second. Nobody else fails, but their p99 rises about four times, and it used to rise about twice.

A source that sends less than once in 1.5 s never hears of a level's end, and waits for it to expire. With more such sources than the node serves in a second, a few percent of the dials are held for up to 3 s after the load falls.
Each of them also costs one refusal in 1.5 s, so in the model of `internal/overload` the goodput at 10x is 79% with 2.6 sources for each connect a second, and 56% with 4.4.

## Results

All are of d07be29, once each, with `holdfast-sim bench overload` and seeds and populations that nothing was tuned on. The first five rows ran on a 32-core AMD EPYC VM, two or three at a time, and the last on six cores.
The first five took the base rate from `--rate` without a search. Their goodput shows that the capacity was higher, so their true factors are lower than the nominal ones by as much.

| Node | Base rate | Load, and its length | Goodput a second | Echo p99 in ms (idle) | Normal after, in s | Peak RSS in MiB |
|---|---|---|---|---|---|---|
| Host, 500 identities | 3,400 | 2x; 10x, 60 s | 151%; 149% | 52; 61 (6) | 0.5; 1.0 | 159 |
| Host, `--handshakes` | 1,000 | 2x; 10x, 15 s | 137%; 135% | 80; **204** (3) | 0.75; 1.0 | 111 |
| Ingress, `--competitors 3`, 400 identities | 2,300 | 2x; 10x, 60 s | 131%; 147% | 106; 107 (8) | 0.5; 0.75 | 65 |
| Ingress, a whole core | 9,000 | 2x, 15 s | 176% | **528** (2) | 0.75 | 116 |
| Controller, `bench login --cpus 1 --scale 0.1` | 5,000, of which it served 4,908 | 10x, 60 s | 106% | | 0.7 | |
| Ingress, `--competitors 5`, 300 identities | 1,933, searched | 2x; 5x, 15 s | 95%; 81% | **199; 253** | 1.0; 1.0 | 50 |

No stream was lost. The p99 of a refusal was 0.75 to 1.4 s. At its base rate the first host failed 27 of about 204,000 connects, which I did not trace, and nor did I trace the echoes in bold.

An ingress with a sixteenth of a core and 700 identities, at a46db93, served 79% and 44% of 274 a second, with echoes of 1.9 and 4.7 s, and was normal after 1.0 and 4.25 s.
A real transit router takes 8 µs for a connect, so six cores could not overload one. Transit routers and egresses are shown only in the simulation.

Beside each of nine floods (`bench isolation --duration 6s`), none of 1,320 operations of other identities failed. Their echoes' p99 rose up to 5.4 times, to at most 32 ms, and their connects' up to 7.6 times, to at most 76 ms.

## Size

The connect path is the code of devices, routers, their transport and the controller's gateway, without tests. At bd0df5d it had 31,560 lines, 167 named durations, 18 limiters and queues,
3 uses of the detector, 20 backoffs, and 28 places that asked whether the process was late.

This design added about 720 lines more than it removed, although it was meant to shrink the path. It removed the gate, the worker pool, two pacers, the router's rate limiter and its bound on waiting requests,
the notice of a held open, the controller's counts by identity, its second timeout and its own probe. Seven places now ask about lateness. But telling peers, and obeying, is new at four kinds of node. The controller keeps its
classes and workers, because the data plane's turns would have put its rates at risk.

## A queue in the line

The first data center fire at full scale stayed at 0.1% of its connects. The transit machines ran out of packets, so the queue was between the routers, and no node had a level. Probes overtake data, so every listener looked
alive, and two million dials repeated their opens for 10 s each. The simulation shows the same with a bound on the transit routers' frames, at twice that bound: 15% goodput, a tenth of the dials with an unknown outcome, and no recovery.

Only the ends see such a queue, so the ingress keeps a score of late opens. A real ingress opens five circuits a second, to different listeners, so one score covers all its opens and another each listener.
A late open counts only if its identity, and for the first score its host, is not among the last few. One device or host can therefore not hold back the others.

| Variant, three to six seeds | Answered within 2 s | Normal 5 s after the load |
|---|---|---|
| Late is 500 ms beyond the usual time | 33 to 48% | all |
| **300 ms** | 52 to 70% | all |
| The score makes at most one step in 50, 100 or 200 ms | 39 to 44%; 36 to 43%; 25 to 28% | all but one at 200 ms |
| A refused dial tries once more after 0.75 s | 23 to 45% | none |

The score still oscillates, and streams' probes take the line while the queue is long. The "usual time" is the listener's fastest answer, because a host behind a slow line would otherwise be throttled for ever.
This was not run at full scale, and the simulation has one listener, so it tests only the listener's score.

A burst of 3,000 devices made an ingress declare its own links down. Timers overtook a pass over the input that took a second, so their lateness showed nothing. The duration of that pass now counts as lateness too, and the grace covers listeners and routes.
With that (`bench overload --node herd --standby --devices 3000 --competitors 3`), no link went down in the two runs with logs, and no stream was lost in four. The ingress, at a quarter of a core, was still saturated for 3 to 9 s,
and 110 to 483 of the residents' 2,000 to 3,000 connects failed. Leaving resumptions out of the score, in two of those runs, changed nothing that could be told from noise.
