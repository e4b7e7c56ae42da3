# Simulating slow machines and lossy lines

**Problem.** Every scenario killed, paused or cut its nodes. Real fires leave slow survivors, because those take the load of the dead.
On real processes one slow host of two failed 35% of the early dials, and no scenario or simulation could show it.

## How a node is slowed

| Option | Verdict |
|---|---|
| Reuse `pause`, which blocks a node's sockets inside a shared process | Rejected by reading. The node's timers would keep running, so it would see silent peers and no lateness of its own. The product treats those two cases differently. |
| Block the node's injected clock during a stall | Rejected by reading. The SDK takes no clock, and the transport has goroutines that all nodes of a process share. |
| A process for each slow node, stopped and continued by signals | Chosen. It needs nothing from the product. At full size it adds 75 processes. |

The cost is that slow nodes must be known when the processes are laid out. So the plan chooses them, and `pick: busiest`, which measures during the run,
cannot. `includes_busiest` uses the plan's estimate of the load.

A stall has a uniform length, and the run that follows is proportional to it, so each cycle has the stated share.

## Who has an alternative

The target of the gray fire is fair only if a healthy node can do each gray node's work. A twentieth of the hosts, drawn at random, includes hosts of the `rare` services,
which have no second host. I first meant to give those services two hosts. That was not needed: hosts belong to one class of services, so the plan can pass over them.
`has_alternative` keeps one invariant over all such faults and every fixed outage, and refuses a scenario that cannot meet it. It also picks only nodes that survive the fire,
since a slow node that burns at 30 s tests nothing afterwards. The later restart of a fifth of the hosting routers spares the partner of a slow one.

Capacity is the plan's matter too: a shard's peak load now assumes that all connects may avoid the slow nodes.

## The baseline

5c10219b has this simulator and the product of v0.4.1. `holdfast-sim run scenarios/gray-fire.yaml --scale 0.1 --seed N --leak-timeout 0` ran with seeds 71, 72 and 73 on an otherwise idle
machine with 32 cores, alternating with the same file less its gray faults. Devices used `DialEarly`. `after_fire` has about 90,000 connects.

| In `after_fire` | Without gray faults | With them |
|---|---|---|
| Failed connects | 0, 0, 0 | 93, 591, 176 |
| Repeats by the simulator | 188, 169, 228 | 653, 380, 587 |
| Warm p99, ms | 155, 120, 119 | 898, 2,379, 1,120 |
| Warm p99.9, ms | 275, 234, 229 | a failure in all three |
| Cold p99.9, ms | 449, 305, 268 | a failure in all three |
| Data gap at a silent transit router, p99 over the run, ms | 395, 352, 336 | 1,439, 2,591, 2,983 |
| Verdict | pass | P5 fails in all, F2 in two, P1's 1 s in one |

The first run without gray faults waited 165 s for the host's processors, against 3 to 41 s in the others.
All but 9 of the 2,382 failures of the three whole runs were `OVERLOADED`, although nothing was overloaded. At that commit the check of P5 excused nothing for a gray fault,
not even a stream whose own host was slow, so its count of violations overstates the problem. In a run at scale 0.01 a linearizable read took 1.06 s to be refused, beside the slow controller.

## In the deterministic simulation

`slowDown` pauses a process again and again. `losePackets` adds TCP's retransmission delay to a frame and to all behind it. The older `lossRate` drops frames, as a full scheduler does, which a lossy line under TCP never does.

The first 2,100 seeds had 15 failures, all "has left its circuits with the unreachable controller". I suspected the ingress's lateness allowance. The checker was wrong: it samples every 250 ms,
and had missed each short run of a slow owner that never stalled for over 700 ms. With that corrected, 2,400 seeds broke no invariant of safety, and none of liveness after the faults.

## After scoring and the new admission

Scale 0.1 on a quiet 32-core machine, alternating with the same scenario less its gray faults, which was cut after `after_fire`. No connect failed in any run.

| Commit, seed | Warm p99.9, gray; without | Cold | Warm repeats | Verdict |
|---|---|---|---|---|
| 6e4d4c1c, 101 | 2,157; 268 | 3,589; 561 | 322; 188 | Void by lag, and P5 fails. Both were cut at 90 s. |
| 102 | 792; 493 | 1,250; 639 | 262; 211 | Pass |
| 103 | 395; 235 | 435; 387 | 257; 194 | Pass |
| d6438f4d, 121 | 621; 249 | 854; 301 | 323; 211 | Pass, for the whole 200 s |
| 122 | 507; 280 | 635; 363 | 351; 217 | Pass |
| 123 | 575; 245 | 617; 272 | 292; 205 | Pass |

The first three showed [a burst 12 s after the fire](late-search.md). The last three miss the aim of 1.5 times: the median ratio is 2.3 for the warm p99.9, and 1.53 for the repeats. Their runs without gray faults were of the parent commit.
What is left lies at the routers' deaths, where a dial's only remaining route or host can be the slow one. `dial: plain` has not run at this scale.
