# Leaving slow routers, links and controllers

## Problem

A router was alive, dead or overloaded. With 20% loss on an ingress's WAN link, half of the connects failed on real processes, and none of 20 clients moved to the healthy router beside it in 70 s.
No client left an ingress at 10% CPU. A small open takes both routes, so a transit router that runs a fifth of the time still won a fifth of the opens, and then stalled with the reply.
The tail can only be that of a healthy network if such a node carries nearly no opens, and a device that dials once in 20 s never has the samples to know.

## Where to score

Both designs use `score.Monitor`: the shared score, and a bounded burst of probes after a late answer.

- **At the chooser.** A device scores its pings, and an ingress its probes of each route. It needs no new message.
- **Where it is measured.** A router scores its own timers and its links, and tells devices, ingresses and controllers. The chooser's own score stays for what nobody reports.

"Compare scoring paths at the chooser and where they are measured" has the switches and `TestCompareScoringOfPaths`, and the next commit removes them.
In the deterministic simulation, client n of 20 dials 10/n² times a second, and at least once in 20 s. Each cell has 5 seeds of 60 s from the fault on, about 4,850 connects. None failed.
The cells count the connects over 150 ms, where 50 ms is usual. The scoring of listeners was on in all three.

| Fault | No scoring | At the chooser | Where it is measured |
|---|---|---|---|
| An ingress runs a fifth of the time | 2,973 | 60 | 29 |
| So does a transit router | 75 | 9 | 3 |
| So does an egress, which its own score of terminators already finds | 0 | 0 | 0 |
| 20% loss on all uplinks of the ingress | 4,722 | 4,645 | 117 |
| On all uplinks of the egress | 228 | 258 | 19 |
| On the first link of a route | 128 | 55 | 10 |
| On its last link | 183 | 46 | 8 |

A lossy WAN link is invisible to a device's pings, which cross only the LAN. That decided it. What remains are the connects of the first 1 to 3 s.

| Frames for each connect | No scoring | At the chooser | Where it is measured |
|---|---|---|---|
| No fault | 37.8 | 37.8 | 38.4 |
| No traffic: frames in all | 34,018 | 34,018 | 33,720 |
| The lossy ingress | 120 | 114 | 42 |
| Every process stalls, half of the time, together | 40.3 | 41.3 | 41.0 |
| The same, each by itself | 47.9 | 50.2 | 51.7 |
| 5% loss between all processes | 141 | 137 | 139 |

So scoring costs 1.6% with no fault, nothing while idle, and up to 8% where everything is slow and it can gain nothing. The last three rows came from faults that were added to that test and not committed.

## What failed

| Attempt | Result | Now |
|---|---|---|
| Neighbors score a router's stalls from their probes | They cannot tell a stall from a full router. Three saturated transit routers were avoided in turn, all routes moved to the last one, and a test of recovery from overload failed for 8 of 12 seeds, against 1 | A link ignores lateness that either end reports. A router with a level discounts 72 ms of its own |
| Sample a busy link every 30 s, as before | A lossy last link was still used 19 s after the fault | One probe for each 64 frames, and one after a stream's ping |
| Only controllers relay what is beyond the first link | With none alive, a lossy last link delayed connects after 5 s in a third of the seeds. A burst of route probes after each repair did not help: the first repair is already the harm | The router before the link tells the ingress of each open, once a second |
| Let a burst's last sample leave its residue | Three cuts of 3 s, 9 s apart, added up to "slow" | A burst that finds nothing resets the mean |
| Sample a router's timer every 400 ms | A quota with a period of 105 ms stayed in step with it, and went unnoticed | Random intervals, and shorter ones as soon as any timer is late |
| Move as soon as the ingress reports a delay | Routers on one machine report a moment apart, and recover a moment apart | The other router must just have said that no timer was late. A recovered one waits 4 to 12 s |
| End a device's own verdict by keepalives | It took minutes, in which a standby that had once been late kept devices on a lossy router in the gray fire | Each answer in time earns the next probe |
| Ask for detours at each new report, and for the former routes at each recovery | With 220 routers on saturated cores, those were about 13,000 queued entries, where lost links queued 7,400 | An entry asks after 2 s, at most every 30 s, and not while its router is late. Controllers list nothing while most transit routers are slow. Detours then left the nine most frequent causes |
| Give only transit routers and links a cost for slowness | In the gray fire, two ingresses got a good transit router with the slow egress, and the slow one with the good egress. Nearly all late connects from 60 s on were theirs | A slow egress costs as much, and gets the detour |
| Keep opens off the avoided route until the other has failed | When the other's egress died, 59 of the next 66 connects were late | One overdue open ends that: 7 of 66. They take 290 ms, where a second copy would have taken 50 |

The last row is the price of the rule: an open that avoids a route has no second copy.

A burst of 2,000 dials through one overloaded ingress failed with `CONFLICT` for 6 of 16 seeds before any of this, and a changed timing exposed it. The host's set of stream numbers merged its gaps at 256 ranges,
and then took held opens for replays. It now has 1,024, which only moves the limit.

## On real processes

With 20% loss on an ingress's WAN link, all 20 clients moved within 10 s. From then on none of 8,382 and of 8,003 operations failed or took 1 s, in two runs.
Nor did any with 5, 10 or 40% loss there, one-way loss, loss at a device, a transit link, an egress or a controller, or a slow ingress, transit router, egress, leader or follower. Each of those ran once, most with an early version.
At 5% the verdict comes and goes, and half of the clients had moved.

`gray-fire.yaml` ran at scale 0.01 with seed 72, on 4 cores of a machine with a load average over 200. The scoring of listeners and the new admission are part of these figures. Each column is one run.

| Warm connects | Without gray faults | With them, before a slow egress had a cost | With them |
|---|---|---|---|
| Failed | 0 | 0 | 0 |
| p99.9 in the minute after the fire, ms | 486 | 944 | 742 |
| Repeats by the simulator in that minute | 23 | 60 | 42 |
| p99.9 with one controller left, ms | 127 | 370 | 131 |
| Verdict | pass | pass | P5 fails |

The aim of 1.5 times is missed, at 1.53 and 1.8. The late connects now follow the deaths of the two transit routers: a listener with a slow egress has one fast route, and when that dies only the slow one is left.
Its stall can then make the listener seem gone, which is a repeat. A second route to the fast egress would help. It was not built, because an ingress with no controller could then not fall back to the slow one.

The violations of P5 that the report lists are waits of 1.1 to 1.7 s just after everything returns, when the generator lagged too. The code before any scoring failed P5 at the same instant, at scale 0.02.
At that scale 4 cores saturate: two runs failed no connect and passed F2, but were void and failed P5. One before any scoring failed 385 connects and F2.
Its first takeover took 8.7 s, and those of the later runs 1.3 to 3.2 s.

## A transfer's own queue

One bulk stream made its router slow in all four site cases of `bench link`, at 20 Mbit/s with a queue of 50 ms. That benchmark has one router, so nothing moved, and goodput was 94% or more of direct TCP's.
With two routers every device of the site left, the transfer took its queue along, and they left again.
Now a probe that is under 180 ms late counts as on time if the link carried 8 KiB meanwhile. A retransmission timeout is longer, so 20% loss still moves all 20 clients within 10 s.

Six devices with two routers, one stream that fills both directions of 20 Mbit/s, and a queue of 100 ms. Each cell is one run of 60 s on real processes, all four at once on 4 busy cores.

| Line | Moves of each device before | After | Mbit/s before | After |
|---|---|---|---|---|
| One for both routers | 3 to 5 | 0 | 12.9 | 15.5 |
| One for each router | 3 | 0 | 14.5 | 14.1 |

Four more runs with the rule had no move. A transit router forwards segments without counting them, so its end of the link can still score that queue.
If the queue is on the devices' own line, the transferring device moved once in 60 s. Bursts of other traffic there, which delayed echoes by up to 80 ms, moved none.
With 1% loss on its own line, a busy device changes its ingress 8 to 14 times in 2 minutes of simulated time, against 4 to 10 before scoring. With 5% it is 6 to 10, against 8 to 12.

## Routers that stall together

`TestRoutersThatStallTogetherMoveNoClient` fails for 12 of 150 seeds. An idle standby has few timers, so it can stall for 0.9 s before one is late enough for `is_late`.
On the LAN a device takes one answer without that flag as proof, moves with its streams, and returns about 20 s later.
A burst of pings after a test ping that is 15 ms late left 6 of 150, because a ping can arrive between two stalls. It would add 1.2 s to a needed move on a busy machine, and was not kept.
Sampling the router's timer faster after a lateness of 20 ms changed no seed.

## Controllers

A router adds 200 ms to the distance of a slow controller, for calls and for the next owner. Its smoothed latency alone did not suffice: that has a sample every 10 s, and halves after one quick answer.
Calls were already hedged, at once to a silent controller and for a tenth of the calls to a slow one. That budget also pays for repeats after `OVERLOADED`, so it stays apart from `score.HedgeBudget`.

The admin client waited past its deadline for a controller that it had heard in the last 200 ms, trusting it to refuse in time. That explains a refusal after 1.06 s, though no run has reproduced it since.
It now waits only for one that has answered every probe of the attempt, and gives the others a head start of 100 ms over a slow controller.

## What went

The count of three slow route probes in a row, with its own repetition of probes, became the route's score. Links no longer restart their round trip after eight late samples unless those agree.
Nothing else went, and the product grew by about 1,000 lines. Each remaining mechanism answers another question, and two were tried:

- The extra probes of a controller after a queue keep the failure detector's timeout short. Without them `TestPastCongestionDoesNotHideADeath` fails.
- A device's 2 s for an ingress that forwards nothing, and its search for another partition, concern a router that answers in time and is useless. A score has no sample of that.
  For the same reason an ingress with half of its links is still found late: it sees what it would after a fire.
