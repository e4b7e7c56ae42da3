# Admission by credit and share

This replaces the ingress's score of late opens, and the meaning of a level, in [admission-at-the-bottleneck.md](admission-at-the-bottleneck.md).

## Problem

Three things refused dials that a host had the capacity for.

- **The ingress took lateness for congestion.** In the simulation a sole host that ran 80 ms of each 800 ms failed 17% of 20 dials a second and 54% of 400. At 400 a second, 5% of packet loss failed about 70%.
- **A stall aged the queue.** Whatever waited through 0.5 s of it was shed, and the backlog started a level that failed more.
- **A level was only an interval for each identity.** It had no effect on quiet identities until it passed their timeout, and delayed all of them on the way there.

## Design

| Rule | Where |
|---|---|
| Waits are measured on a clock that a stall advances by only 0.1 s | `overload/queue.go` |
| An ingress bounds the unanswered opens and resumptions to each listener. The others wait, and their queue has a level like any other. | `overload/credit.go` |
| Only a standing queue shrinks that credit. A full line delivers evenly, and a stall or a lost packet in bursts, so a pause between two answers counts as 20 ms. | The same |
| A level only delays until its node is full: after 1.5 s of backlog, or once more quiet identities wait than it serves in a second | `Load.is_transient` |
| Up to 1 s a level leaves quiet identities alone. Only a full node goes beyond, and the level is then a share of all dials. It jumps there from the measured arrivals. | `overload/level.go`, `limit.go` |

The share needs no field of its own. A device of v0.4.1 that obeys the same number as an interval is admitted about as often.

**What went:** the congestion score of each listener and that of the ingress, the lists of late identities and hosts, the trials of shared routes, the admission that an offer granted,
the final refusal and its classification, the random dropping of repairs, the leaky bucket for identities that ignore a level, and the router's scheduler of late opens, which became the second tier of every queue.
That is five pacers and one of a router's four scheduler instances. The product still grew by about 170 lines.
**The three scheduler implementations remain.** The controller's runs workers in parallel, and the transport's orders bytes. Neither was touched.

## Two designs for quiet identities

`population_test.go` models a host of 2,270 connects a second, which tells its level only to the ingresses that open to it. One seed. Goodput is that of 10 s at 2 and 10 times the capacity.

| Population | Before | A: the interval, transient for 2 s | **B: a share at a full node** |
|---|---|---|---|
| 200 busy identities | 105%; 98% | 104%; 97% | 105%; 99% |
| 300,000 behind 4 ingresses | 98%; 82% | 72%; 38% | 101%; 94% |
| 300,000 behind 4,000 ingresses | 91%; 74% | 73%; 64% | 93%; 85% |
| Failed after a stall of 1.5 s at 65% load, of 17,800: busy; quiet | 1,385; 1,260 | 124; 0 | 99; 0 |

A is the commit "Let opens wait for a listener's credit, and refuse none for lateness", and B replaced it in "Let a full node shed a share of the load of quiet identities".
In A the quiet devices held 2 s of a tenfold load, and then sent it. In B nothing is held for them until the node is full, so its queue takes a stall's backlog.
B's last row is from before the time to become full went from 2 s to 1.5 s. A backlog that needs longer than that to drain still fails a few dials of busy identities.

With 4,000 ingresses at ten times the load the level still reaches its limit, a share of 1/60. That is right: each ingress forgets after 1.5 s and lets one dial through, and those alone exceed the capacity.
For the same reason 5% of the dials are still held 2 s after the load falls, and none after 3.5 s.

## The data plane's simulation

| Case | Before | After |
|---|---|---|
| Sole slow host, or 5% loss, at 20 and 400 dials a second: cases that fail a dial, of 8 | 6 | 0 |
| Full lines of the transit routers, eight seeds: goodput; unknown outcomes of 4,000 | 49 to 69%; 39 to 105 | 70 to 108%; a few |
| Opens fill a host's line: stalled streams, of 23 | 23 | 0 |
| Twenty times the egresses' capacity at once: unknown outcomes of 4,000 | 285 | 0 to 30, by seed |
| 600 quiet devices and a host of 200 a second, from 6 s after the onset, six seeds: goodput at 2 and 10 times | Not run in that form | 90 to 93%; 69 to 86%. About 1% of the outcomes are unknown. |
| 300 devices with 7 idle streams fall back to a slow router: last stream moved; its own devices' p90 and p99 | 11 s; 653 and 1,365 ms | 7 s; 209 and 1,374 ms |

The last row's gain is one change by itself: while resumptions wait for the ingress, an open takes only the route that has just answered. Without it the row was 12 s, 935 and 1,766 ms.
The p99 is from the first 2 s, in which the router reads every device's opens.

## Real processes

These ran on four cores of a 32-core machine with a load average of 140 to 260, once each unless stated, so they show only that nothing collapses. *After* also has other changes of the same hour, and lacks the single copy.

| `bench overload`, 200 identities | Goodput a second, before | After | Echo p99 in ms, before | After |
|---|---|---|---|---|
| Host on 0.15 of a core, 800 and 4,000 a second for 8 s | 347; 272 | 281; 279 | 99; 139 | 125; 112 |
| Host on 0.2, 900 a second for 20 s, twice | 243; 373 | 315; 324 | 140; 111 | 116; 120 |
| Ingress on 0.15, 800 and 4,000 a second for 8 s | 724; 780 | 588; 760 | 306; 168 | 489; 326 |

No stream was lost. **At about its capacity the host failed more dials than before in four of five pairs:** 370, 576, 2,208, 265 and 2,545 against 175, 71, 120, 762 and 968. The last two pairs have the final code.
It also used 3 to 14% more CPU for each offered connect, and in its two worst runs it was saturated while it served only about 345 a second.
I did not find whether admission causes that. A simulated host with stalls, at 82 and 94% of its capacity, failed none after and up to 21 before.

A controller that was offered 15,000 logins a second served 8,319 before and 6,449 after, and was normal within 0.2 s.
`rare-dialers.yaml` at scale 0.08, side by side, failed 8,154 of 10,235 connects before and 7,738 after. An earlier pair at scale 0.1, one after the other, failed 7,952 and 8,825 of 12,767. The first pair is void for the generator's lag.
So is a herd of 3,000 devices on a quarter of a core, with a lag of 4 s: before, all had moved after 35 s, and after, not within 40 s, and 7 streams were lost.
With the single copy, 2,000 devices on 0.17 of a core had moved after 29 s, and before not within 30 s. The router's own devices failed 31% and 38% of their connects. That pair is void too.

## What failed, and wrong guesses

| Attempt | Result |
|---|---|
| A pause between answers counts as 100 ms | A lossy line looked full, and half of 400 dials a second failed |
| A random route behind a standing queue | The idle route's answers grew the credit, and the full one collected 230 opens. The route of the last answer now gets the next open, unless that answer had queued. |
| A lower floor or a lower target for the credit, to cure that | No effect, and a target of 100 ms failed the lossy lines again |
| The credit grows slowly after any late answer | Five of eight seeds failed dials on a lossy line. It does so only at a full node, or after a node has reported a queue. |
| No level while the credit still grows | The lossy lines passed, and a tenfold onset stalled streams on five of eight seeds |
| A node is full only while its arrivals are over 85% of its capacity | The level itself holds them under that, so refusals came after up to 4.7 s |
| A level leaves 70% or 60% of the capacity to new dials while a backlog drains | Late tasks take half of the turns, so new ones became late too: 51 to 59% goodput with quiet devices, against 69 to 78% with half |
| A full host closes the circuit of an open that lacks a handshake, in place of dropping it. It was in both commits above. | The client cannot verify that. In `rare-dialers.yaml`, side by side, it caused 642 unknown outcomes that the simulator repeated, against 0, and served no more. |
| The handshakes and idle resumptions on the clock that skips stalls | Their sources have deadlines, so those two queues count stalls |

I took the repeated opens of a slow herd for retransmissions after a suspicion. In fact each new ping hid the lateness of the one that it replaced, so the router seemed on time for 250 ms.

## What it costs, and what stays

- The excess of an onset is served late instead of refused, so a short overload has less goodput: with 600 quiet devices at ten times the load, about 50% over the first 6 s, against 58% before.
- A burst from one ingress to one listener needs a round trip for each doubling beyond 64 opens.
- Credit is kept for each listener. Full lines between routers whose ingresses each have only a few opens in flight, to many listeners, are no longer throttled. Only the dropping of stale repairs limits that load.
- At 400 dials a second over a line with 5% loss, about one seed in six still fails dials.
- Resumptions do not travel in batches, so a router that needs over 50 s for them still loses streams.
- Nothing changed for small messages that fill a host's line, for the streams of a busy host after a stall, or for a client without CPU. In the last case the first round trip's dials are already a second of work.

## An independent test

**A host at its capacity has not regressed.** With 200 devices and equal cost for each frame, the simulated host failed 237 dials at 1.1 times its capacity and 1,261 at 1.3, against 521 and 1,340 before. On a quiet machine three real runs showed no regression either.

**Full transit lines with many listeners collapsed.** Three times the lines' capacity, for 20 s:

| Hosts | Before credit: goodput; backlog of a line | Credit of each listener | With the shared credit |
|---|---|---|---|
| 1 | 13%; 3 s | 89%; 0.1 s | 85 to 93%; 0.1 s |
| 3 | Not run | 17 to 19%; 3 to 13 s | 16 and 24%; 1 and 8 s |
| 12 | 14%; 9 s | 11%; 70 s, and 72% of the outcomes unknown | 24 and 60%; 2 and 0.2 s |
| 60 | 13%; 10 s | 15%; 77 s, and 88% unknown | 54 to 58%; 0.3 s at most |

Each listener's answers were too far apart for the progress clock, its probes alone filled the lines, and the queue became its base delay.
`ingress/transit_admission.go` keeps one more credit for all opens over transit routers. It is enforced only after 0.25 s in which every answer had queued, from four hosts, so dead hosts and a few slow ones delay no other.
That gave most of the gain. One probe a second behind a standing queue took 60 hosts from 44 to 65% to 54 to 58%, and their longest stall from 2.4 to 1.8 s.
No base delay beyond 2 s took the worst backlog with 12 hosts from 10.5 to 3.4 s. One choice of route for all listeners left the goodput as it was, and 8 of 8 seeds recovered within 8 s, against 6.
Where the onset leaves seconds of backlog, the pings, repairs and probes of late streams take most of the line, and the goodput stays near 20%. Holding back repeated opens on a suspect route changed nothing.

**An ending level kept all opens on one route.** One router's last report was a few microseconds and the other's was 0, so the first got no open, and sent no news for 1.5 s. The other ran at 90%. Routes now share evenly once neither reports a queue. One seed in 12 recovered late, and now none of 16.

**Busy identities made an ingress full at once.** At the onset of a tenfold load its input left it few starts, so 200 identities seemed more than it serves in a second. The level jumped to a share, and the router then idled.
The jump now needs under four waiting tasks for each source. Goodput over the first 6 s, four seeds: 68, 73, 73 and 32% before; 75, 73, 78 and 78% after.

**Canceled dials delivered the waiting opens.** Each close freed credit for an open whose own close was 64 frames behind: 300 of 300 reached the host. Credit from a close is now used 20 ms later.

**Not found:** why a real overloaded ingress delays its streams two to three times as long as before. At equal cost for each frame the simulation shows little difference: the longest delay at the onset is 193 ms, and was 215.
Counting eight refusals as one task of a turn, so that a late queue is not shed at once, gained nothing there and cost 3% of the goodput.

## Turns that outgrew the capacity, and a level that fell too fast

`TestDeviceThatIgnoresItsLevelHarmsOnlyItself/ingress` failed with 8 of 12 seeds. Most of an open's work arrives a round trip after it, so rounds stayed short while the turn grew to 100 opens, and then took over 100 ms.
When the router became full, it also shed 1,300 opens in one step, and the device repeated them all.

| Change | Seeds that fail |
|---|---|
| Two refusals count as one task | 9 of 24 |
| The turn halves after a round of 72 ms | 11 of 16 |
| Opens skip the credit while the scheduler has a backlog | 11 of 24 |
| The credit shrinks during rounds of over 12 ms | 4 of 16 |
| A turn grows only up to the work of 36 ms at the peak rate | 2 of 32 |
| That and the first | 0 of 32 |
| The same, with turns of up to 32 always allowed | 8 of 32 |
| **The same, with turns of up to 16 always allowed** | **0 of 48** |

A real ingress at 0.15 of a core and 2 and 5 times 800 connects a second served 25 to 159% of that rate before, and 87 to 232% after, in four runs each on a busy machine.

`TestRouterOverloadWithManyListenersEndsWithItsCause/egress` failed with 1 to 3 of 90 seeds. While a late queue drained, the level halved every 50 ms, the sources overshot, and that added a second of backlog.
It now falls by at most a fifth while the backlog exceeds 0.5 s of work. With a bound of 1.8 s in place of the test's 2, 7 of 36 seeds failed before and none after. A lower floor on the target rate gained nothing.

`TestOverloadByQuietDevicesEndsWithItsCause/factor=10` failed with 6 of 24 other seeds. In the one that was traced, the host stayed full for 4 s at half its capacity.
Telling each device of the end of its level changed none of the six. `TestFullLinesOfTransitRoutersWithManyListenersCauseNoCollapse` failed with 2 to 4 of 48.

## A level that ended before its sources could obey it

In the two traced failures of `TestOverloadByQuietDevicesEndsWithItsCause/factor=10`, the level ended while the tenfold load lasted. Once the late queue had drained, it fell from 11 s to 0.2 s within 2 s, and the arrivals stayed at half the capacity: a refused device sends nothing, so it keeps its old level for 1.5 s.
Then all returned at once, and 300 late opens queued again. Where that happened in the load's last second, they outlasted the bound of the recovery.

| Change | Seeds that fail | Goodput |
|---|---|---|
| None | 6 of 24 | 58 to 97% |
| A second onset restores the last full level | 1 of 15 | 66 to 96% |
| **The idle time of a level beyond 1 s counts from 0.75 s after its queue** | **0 of 48** | **67 to 100%** |
| The same with 1 s | 1 of 33, by a late recovery | 69 to 100% |
| 0.75 s, and the obeyed level falls with a time constant of 1.5 s | 1 of 15 | 70 to 84% |

The cost is that such a level outlasts its queue by up to 0.75 s more. The table's rows changed every level, which broke the bounds of recovery and goodput in the scheduler's own tests, from 0.25 s on.
So only a credit's level has the delay. It was the one that ended in the traces, and its waiting opens cannot be refused.

## Probes that kept a transit line full

In the traced failures of the recovery in `TestFullLinesOfTransitRoutersWithManyListenersCauseNoCollapse`, the lines filled again at half of their capacity.
The shared credit sent all opens on one route until its queue reached 200 ms, but a listener is probed when its answer is 50 ms late. Each of 60 listeners then cost five to seven urgent probes, which overtake the queue: with their answers, a third of all frames.

| Change | Seeds that fail |
|---|---|
| None | 6 of 96 |
| The next open takes the other route after an answer that is 50 ms late | 2 of 48 |
| The same at 25 ms | 6 of 48 |
| At 50 ms, and each late answer prolongs the shared credit | 1 of 48 |
| A margin of 300 ms before a probe while the shared credit is enforced | 2 of 96 |
| **That margin, and the other route at 50 ms** | **1 of 96** |

The cost is that an ingress behind a shared queue notices a dead listener or route 250 ms later.
**Not fixed:** with seed 57 all opens stay on one line, at 90% of its capacity, for a reason that was not found. The probes return when the credit ends, and the repeats of opens fill the lines before it is enforced again.
