# Choosing a listener by measured delay

**Problem.** A listener was reachable or not. One slow host of two failed 35% of the early dials, and the gray fire failed 475 of 60,000 connects at scale 0.02.
Early data cannot be hedged, so a slow host must be known before the data leaves, also at an ingress that dials it less than once a second, and at the instant when a fire shifts load to it.

## Who scores

The commit "Compare scoring listeners at the device, at the ingress and at the egress" has three designs and `TestCompareListenerScoring`. The next commit removes two.

- **Device:** a peak EWMA of each listener's answers times its pending dials, and the better of two random choices, as in Finagle.
- **Ingress:** outlier ejection by the first answers to its own opens, ended by a timer that doubles, as in Envoy.
- **Egress:** the same score over its own probes of the host. The verdict travels in the terminator's record.

Twenty devices at two ingresses dial three hosts of one rank at Zipf rates, with `DialEarly` and Poisson arrivals, in the deterministic simulation. A dial takes 47 ms. The table has the share of dials over 150 ms, over five seeds,
from the start of the fault on: 7,553 dials at 50 a second, and 481 at one in 2 s. The ingress still refused opens for lateness then, which is the cause of the failures.

| One host | Dials a second | No score | Device | Ingress | Egress |
|---|---|---|---|---|---|
| Runs a fifth of the time | 50 | 18.9%, 2 failed | 2.4% | 0.74% | **0.44%** |
| | 0.5 | 19.1% | 16.4% | 13.3% | **0.62%** |
| Loses 20% of its packets | 50 | 34.9%, 1,037 failed | 2.5%, 2 failed | 0.89% | **0.83%** |
| | 0.5 | 8.5% | 9.4% | 10.0% | **0.62%** |
| Loses 1% | 50 | 1.5% | 0.64% | **0.56%** | 1.3% |
| Frames for each dial, with no fault | 50 | 83.7 | 83.7 | 83.7 | 87.1 (+4.0%) |
| | 0.5 | 542.8 | 542.3 | 542.8 | 564.0 (+3.9%) |

A chooser's own samples work only at high rates, and each costs a user a late dial. The second row of each pair is the real fleet's, so the egress won. It pays 4% more frames, most of which share a write with an open,
and it notices light loss later: a probe is one packet each way, where a dial is several. What remains late is the first second of the fault.

## Hedging

A dial without exclusive data opens to a second listener 60 ms after its answer was due. It used to wait for the ingress's probe, or for 250 ms and three round trips, and then abandon the first.

| Plain dials, 50 a second | p99.9 without a hedge | With it | Frames for each dial |
|---|---|---|---|
| No fault | 47 ms | 47 ms | 103.3 and 103.3: no hedge was sent |
| One host stalls; loses 20%; loses 1% | 245; 430; 285 ms | 157; 159; 157 ms | +0.2%; +0.1%; +0.7% |
| All hosts stall | | | +5.4%, for no gain |

The budget of 4% bounds the last row, apart from each device's first four. Abandoning stays for a host that answers probes and no opens, since that must work with no budget.

## Decisions

- **A probe is timed from when it was due.** I first meant to subtract the egress's own stalls, and to have the host judge its routers. Neither is needed: a stall of either end makes that *terminator* slow, which is what an ingress must know.
  A listener is slow if its best terminator is. So a lossy line to one router moves only the route, and one lying egress cannot make a host with two routers lose its dials.
- **The probe is the ingress's `Probe`,** with incarnation 0. Hosts of v0.4.1 answer it unchanged.
- **Slowness outweighs a cost, and no precedence.** It first outweighed both: see [the review](#review). Nor does it outweigh a draining router, whose operator wants it empty.
- **The device draws the gradual return,** from two ranks and a start time in the offer. Steps of a weight in the record would cost a report and an offer for each step, and a random delay at each ingress is a step if there is one ingress.
- **`weight` defaults to 1, and 0 is refused.** Elsewhere 0 means no traffic, and an absent field must mean a normal share. `disabled` already exists.

## What failed

- **A full host looked slow.** Its probes wait behind its input, so after an overload of 2 s the nearest host got no dial for 15 s (`TestLoadSpillsToFartherHostsAndReturns`). A full host keeps sending and a stalled one does not, so under a level only silence counts.
- **One stall as one sample, however long.** With 20% loss one of the two connections was stuck in TCP's backoff for 6 s, had one sample, and kept the listener preferred. Each further 800 ms of silence is now a sample. That also ranks a host last one second after its silent death, at ingresses that have not dialed it.
- **Ten probes a second on a full line** tipped `TestOpensThatFillLineOfHostStallNoStream` into a collapse for 2 of 30 seeds, and for none without probes. An open now hastens no probe of a host that has just sent something: 1 of 36 seeds had one late stream.
- **Probes shifted a host's reconnect by 0.2 s,** behind the controllers' notice of restarted ingresses, and the host then reset a stream a second early. Any late host had missed that notice. The egress now repeats it at a host's first bind.

## What it replaces

| Gone | Now |
|---|---|
| The ingress's scores of late opens for each listener, and their refusals (`congestion.go`), which went with the change of admission | Lateness only ranks |
| The doubling of a listener's margin at each false alarm, with its count and its lifetime of 20 s | The egress's verdict and its measured round trip to the host. With all hosts stalling, plain dials took 1,079 ms at p99.9 in place of 1,405, and 4% fewer frames. A host on a long line no longer costs each ingress its own false alarms |

The signals for a dead listener all stay. The fastest verdict of the score takes a second, where the ingress's own probe takes a round trip and 100 ms, and the others say *why* a listener is gone, which decides when its streams are reset.
The change adds more named durations than it removes: five in the egress, and those of `internal/score`, which routes, ingresses and controllers share.

## Streams that were reset behind a slow hosting router

A full-size run on machines without enough CPU had reset such streams. I had no log of it. The code before this change reset none in the gray fire at scale 0.02, nor with two of eight hosting routers slow,
nor in the deterministic simulation with stalls of up to 14 s at one or both of a host's routers. Simulated routers share processes, so one starved machine holds both routers of its hosts. Two causes reproduce with both:

- **A timeout counted as an exit.** A host closes its connection to a router that has been silent for 8 s. The router woke, read that close, and reported an exit, so ingresses reset the streams 3 s later unless the host had bound again.
  The simulation's handshakes are too cheap to show it, and an MTU black hole at a real host did. A close is now an exit only within 8 s of a probe that the host answered.
  The cost: the streams of a host that hangs for over 5 s and is then killed end after 15 to 19 s.
- Both routers have less CPU than their input needs, so frames wait for over the client's limit of 60 s. No choice helps there.

With one slow router, a write of an established stream waited up to 600 ms before, and 100 ms now.

## On real processes

Two hosts, 20 devices, 64 dials a second and 30 established streams, on four shared cores. From 10 s after the fault on, no dial of 1,920 failed or took over 200 ms in any of these:
a host that runs 80 ms of 800 (35% had failed), 10 of 100, or 300 of 2,000; 5%, 20% and 40% loss at a host (at 20%, 27% had failed); one-way loss; a flapping line; an MTU black hole; a slow or lossy hosting router.

The streams to a lossy host still wait for TCP: 0.03% to 0.6% of all operations took over 1 s at 20% loss. `TCP_THIN_LINEAR_TIMEOUTS` changed nothing measurable (14 and 0 of about 6,500, against 13 and 2), and was not kept.

The gray fire at scale 0.01, seed 71, once each, in `after_fire` (8,655 warm connects). Four shared cores did not carry scale 0.02, whose two runs were void and failed 0 and 11 connects.

| | Failed | Repeats | Warm p99 | p99.9 |
|---|---|---|---|---|
| `DialEarly`, no gray faults | 0 | 25 | 125 ms | 359 ms |
| `DialEarly` | 0 | 38 | 144 ms | 520 ms |
| `Dial` | 0 | 0 | 328 ms | 719 ms |

Two plain connects failed just before the fire: a host accepted them, and died before it replied.

## Review

Two `holdfast host` processes with counting servers, 30 `Dial` and 30 `DialEarly` a second, and SIGSTOP for the stalls. One run each, on four shared cores. No early data arrived twice in any.

**A standby got connections that v0.4.1 kept from it.** The first rule put a healthy standby before a slow primary, on the argument that a silence of 100 ms already sent dials there.
That holds for a first stall only: v0.4.1 then doubled its margin, and its manual says that clients take the best precedence. A standby may be a passive replica, so that is a wrong answer.

| The primary stalls | Standby's connections in v0.4.1 | With the first rule | Now |
|---|---|---|---|
| 80 ms of each second | 0 of 599 | 2 of 600, by hedges | not run |
| 80 ms of each 100 | 0 of 598 | 38 of 601 | 0 of 482 |
| 150 ms of each second | 5 of 238 in the first 4 s, then 0 of 482 | 29 of 481 | 6 of 242, then 0 of 359 |
| 720 ms of each 800 | 58 of 155, and 324 dials failed | 466 of 480 | 142 of 480, and none failed |
| The seconds after that | 0 of 279 | 299 of 299 | 0 of 180 |

Three changes did that. Slowness ranks within a precedence. A hedge stays within one (`hedge_group`). And a listener that answers after a silence gets the long margin for 20 s, if its only alternatives have a worse precedence:
without that, 150 ms stalls still sent 35 of 480 to the standby. The same holds behind an egress of v0.4.1, which measures no round trip to a far host.
The cost: with the primary of the fourth row the median dial takes 270 to 350 ms, not 5, and a primary that dies silently within 20 s of a stall is left after up to 1.6 s. `cost` is the preference that yields to slowness.

**A connection that a dial had left stayed open at the server for 26 s,** as in v0.4.1: 8 of 82 after stalls of 720 ms. The ingress sends closes one group at a time, and none to a silent listener.
The host woke and accepted the opens, the ingress answered "no such circuit", the host took each stream off its circuit to await a resumption, and the queued reset then found nothing.
The ingress now answers with the queued reason: 0 of 87. The server still sees a connection with no data, since the host cannot know of the close when it accepts.

**A slow host looked healthy after its egress restarted.** Eight restarts, 2,400 dials in the deterministic simulation:

| | Dials to the slow host |
|---|---|
| Before (one seed) | 25 |
| The return waits up to 4 s while the other egress says slow | 1 to 7 in 6 of 12 seeds. An avoided host gets no opens, so it was probed only every 2 s. It also delayed a real recovery too much |
| Eight quick probes on each new connection, and a wait of up to 2 s | 0 in 12 of 12 seeds |

`TestRouterOverloadWithManyListenersEndsWithItsCause/transit` fails for 1 of 12 seeds with and without those probes. When the level ends, all opens take one route, and the test's remaining load is 85% to 100% of one transit router's capacity.

**Not fixed: a healthy host near its capacity is avoided.** Two equal hosts in the deterministic simulation, Poisson arrivals for 20 s, four seeds. The table has the share of dials within 150 ms.

| Load, of their joint capacity | With the verdict | With it switched off |
|---|---|---|
| 75% | over 99%, and none is avoided | the same |
| 85% | 56%, 63%, 98%, 99% | 91%, 94%, 98%, 99% |
| 92% | 35% to 60% | 62% to 91% |

No dial failed, and load did not oscillate. A busy host answers 15 to 50 ms late before it has a level. Once it is avoided the other is full, and takes all that its level admits, with the queue that goes with that. The rest keeps the first from recovering.
Two rules that excused a late probe while the host got opens and kept sending changed nothing, and were not kept: it works in batches, with silences of 30 to 40 ms, which look like stalls.
The next thing to try is at the ingress: let slowness lower no rank while every other listener of that precedence has a level.

## Limits

- A verdict needs one controller that the egress and the ingress both reach. Without any, only the hedge and the ingress's probe act.
- The score sees a host's process and line, not its application or target. A server that answers slowly behind a fast `host` is not avoided.
- An ingress that first learns of a slow host within about a second of its egress's restart takes it for healthy until then.
- A host's streams stay with it.
