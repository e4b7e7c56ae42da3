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

## Limits

A starved router that is offered more than 80 opens a second still sheds the rest. A node that cannot serve 80 a second with all of its processor gets turns of up to 264 tasks, which delay its streams.
