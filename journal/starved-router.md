# A router that other programs starve

## Problem

In a run at full size, 1,900 connects failed with `OVERLOADED`. Each time they were on one machine of 120 access routers and 10,000 devices that was about 90% busy for some seconds.
Such a router has about 4 dials a second, and told its devices that it "admits share=0.2 of the new requests at once". Refusing them freed nothing.

A scheduler starts one turn of tasks for each pass over its input, and a long pass shortens the turn to 8. That suits a router whose own tasks cause the input.
Behind other programs a pass takes up to a second whatever the turn was, so the router served 8 opens a second, a queue stood, and it counted as full.
Its level also took its recent rate of 4 a second for its capacity, so that 5 waiting devices seemed more than it could serve.

## Reproduction

`TestIngressThatOthersStarveRefusesNoDial` adds other work to each pass of one ingress with 80 devices, for 8 s. It gives the error of the run.

| Pass | Dials a second | Succeeded before | After |
|---|---|---|---|
| 300 ms | 40 | 235 of 329 | all |
| 600 ms | 20 | 113 of 145 | all |
| 1 s | 10 | 83 of 86 | all |
| 1 s | 40 | 129 of 348 | all |

## Options

| Option | Verdict |
|---|---|
| Measure the share of time under the router's lock | Not built. A saturated transit router holds it for 4% of the time, which a starved access router can reach too. |
| Never count as full while a turn empties the queue | Not built. Turns of 8 do not empty it. |
| One shortest turn for each 100 ms of a pass, in every scheduler | Three tests failed. It promised 320 idle resumptions a second, and 80 dials in a client, which their saturated nodes could not serve. |
| **The same as `Config.MinRate`, only where the rate is negligible** | Chosen: 80 opens a second at a router or a host, and 10 TLS handshakes. |

The time of a pass beyond 100 ms earns starts at that rate. The tasks that they cover are no backlog, and the level's capacity is never below it.
A saturated router has passes of 12 to 36 ms, so nothing changes for it.

## On real processes

One ingress at nice 19 shared its core with 2 to 4 busy loops and with other work, which left it under 1% of it. 80 devices dialed 60 times a second with a timeout of 5 s, for 10 s in each of 7 periods.

| Build | Periods with `OVERLOADED` | Such refusals | Timeouts | Succeeded |
|---|---|---|---|---|
| 204620c2 | 5 | 1,022 | 765 | 3,683 |
| With `MinRate` | 0 | 0 | 662 | 4,811 |

At 10 dials a second, and under stops of 100 to 800 ms, neither build refused any. `bench overload --node ingress --cpu-share 0.1 --rate 150 --factor 8` ran alternately on a busy machine:
goodput was 0.05, 1.48 and 2.17 times the rate, against 0.03, 1.12 and 0.59 before. The first pair ran at a load average over 200.

## A large ingress blamed its path

In a later run at full size, 298 connects failed on a machine that lost about 70% of its time to its hypervisor. The logged errors all named one ingress, with 3,090 devices and 150 dials a second:
"the path from router ... through its transit routers is overloaded". The transit routers were healthy.

Answers that wait in the ingress arrive late and evenly, as those of a full line do. So the shared credit fell toward 16, which at 0.5 s for each answer admits a fifth of that load.
`Credit.RecordAnswer` now takes the delay that the ingress itself explains. The lateness of its timers is not enough for that, since a link's reader waits for the lock once for each frame, and a timer only once.
`link.Table.Receive` therefore also records how long each frame has waited since its read. Only the credit uses that: as a grace of the failure detectors it would lengthen every failover during a burst.

The first reproduction found a second limit. At 150 dials a second, passes of 60 ms already exceeded turns of 8, and `MinRate` begins at 100 ms and covers only 80.
A load that a server has just served without a queue cannot be the cause of its long passes. So the time beyond 40 ms earns starts at 1.5 times that rate, up to five times `MinRate`.
This ends with the first level, so a server that has really lost its capacity sheds as before. When it lasted until the server was full,
`TestRouterOverloadWithManyListenersEndsWithItsCause` failed with 11 of 30 seeds. It now fails with none of 32.

| 150 dials a second for 8 s, in the simulation | Succeeded before | After |
|---|---|---|
| The link readers become 0.8 s late, which gives the error of the run | 788 of 1,279 | all |
| Passes of 60 ms | 1,060 of 1,206 | all |
| Passes of 100 ms | 485 of 1,209 | all |
| Passes of 300 ms | 606 of 1,289 | all |
| Passes of 600 ms | 600 of 1,194 | all |

**Wrong guesses.** Devices had not moved to that ingress: it was its site's all along. Long passes alone did not give the run's error, because each turn's answers then arrive as a burst.
A plain mean of the earlier rate failed with passes of 600 ms, since the first pass lowered it from 150 to 33. It now falls ten times more slowly than it rises.

## The onset of an ingress's own overload

`bench overload --node ingress --cpu-share 0.15 --rate 800 --factor 10 --duration 6s` ran on eight cores of a busy machine.

**A full ingress needs its credit.** With its own lateness always excluded, three runs served 3, 71 and 59 connects a second, against 0, 193 and 529 before. Nothing else bounds the answers in its input. So a full ingress excludes none.

**The level came too late.** Counters in the ingress showed a first pass of over 400 ms, because opens and their repetitions arrived faster than it read them. The queue's clock advances only between passes, so no level began meanwhile.
In a run that collapsed, 9,400 opens queued. Shedding them then took every turn for 4 s. `Scheduler.TakeLoad` now counts the present pass once it exceeds 40 ms.

| 13 runs each, 7 pairs of them alternately | Least goodput a second | Median | Runs under 80 | Not recovered after 4 s |
|---|---|---|---|---|
| Before | 10 | 476 | 3 | 2 |
| After | 272 | 523 | 0 | 2 |

So few runs do not prove that the collapse is gone. Stale opens still go ahead of new ones at a full node, and devices still repeat opens that wait in its sockets.

## Limits

A starved router that is offered more than 400 opens a second, or far more than before, still sheds all beyond 80. A node that cannot serve 80 a second with all of its processor gets turns of up to 264 tasks, which delay its streams.
