# The new data plane at full scale

## Problem

At scale 0.03 the new data plane met T1. The reference scenario is 33 times larger, and it differs in kind: the most popular service gets 16% of all
connects, and has one host. That is 2,400 connects a second, nearly all from callers that need a handshake, and 320,000 open streams in one process.

All runs use 130 shards on about 115 virtual machines, with 30, 40 and 70 ms between the regions. Times are in ms.

## Runs before the measured ones

| Run | Change | Result |
|---|---|---|
| 1 | | Void. Set-up took over 105 s: each of the 2 million initial circuits now needs a handshake. |
| 2 | More time for set-up | From 54 s the hottest host collapsed, and 228,000 connects failed. |
| 3 | Stale repair frames dropped, one probe budget, 8 cores for that host | No warm connect failed, and 4 cold ones. p99.9 after the fire: 449 warm, 2,948 cold. Fetched too early, so void. |
| 4 | Lazy acknowledgments, `GOGC=1000` everywhere but in controllers | The hottest host fell behind from 85 s to 125 s, and 14,561 connects failed. One machine was lost. |
| 5 | Admission of new work, the default `GOGC` for that host | None failed. 419 warm, 652 cold. Six shards missed the start, so void. |

**The collapse of run 2** was a feedback loop. The host's one lock was near saturation, so its answers were late. Each late answer caused a probe and a repeated open on
both routes, and each of those took the lock again. A frame that only repairs is now dropped by any scheduler in which it has waited too long, and an endpoint has one
budget for all its probes. A host's short reply needs no prompt acknowledgment, so it has no timeout to fire.

**The cold tail of run 3** lasted from 60 s to 73 s. My first guess was the login storm. It was 600,000 ticket refreshes: the simulator killed a router's connections one by one,
so the dying router had time to report its hosts offline. A real crash reports nothing, and the simulator was corrected. A real outage of both routers of many hosts would still cause those refreshes.

**A takeover took 33 s in run 3,** for a few ingresses, and the same ones failed the four cold connects. Congestion had inflated their estimate of one controller's latency, and
the failure detector's deadline follows that estimate. It now forgets past congestion.

**Run 4 was my mistake.** With `GOGC=1000` the hottest host's heap grew without a collection, at 85 s probably into memory that its virtual machine had never touched. That cause is
not confirmed. What the run does show is how little reserve that process has: once behind, it completed only 1,500 to 2,200 connects a second, and needed 40 s to recover.

## The measured runs, at a725734

Seeds 71 to 73 were not used before. Controllers and the hottest host ran with the simulator's defaults, and the other processes with `GOGC=1000`. No connect failed, the simulator repeated none, and no stream was lost.
One attempt with seed 71 was stopped because its start time left too little for set-up, and one with seed 72 because a machine was lost. Neither was looked at.

| Seed | Verdict | p99.9 before the fire, warm / cold | After the fire | One survivor | After the return | T3 | T4 transit; egress | T5 | T6 | T7, MiB | Cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| v0.2.0 | | 125 / 151 | 302 / 462 | 392 / 682 | 417 / 733 | 3,000; 4,300 | 810 | 939 | 927 | 1,024 | 102 |
| 71 | Pass | 131 / 181 | 234 / 440 | 158 / 292 | 320 / 412 | 2,798; 2,668 | 269; 193 | 306 | 679 | 1,215 | 104 |
| 72 | P5 fails | 136 / 151 | 300 / 468 | 121 / 349 | 315 / 554 | 2,792; 3,126 | 401; 207 | 408 | 701 | 1,245 | 101 |
| 73 | Void, and P5 fails | 404 / 441 | 312 / 563 | 1,707 / 1,515 | 784 / 1,065 | 2,180; 2,427 | 288; 256 | 450 | 475 | 1,190 | 102 |

The tail after the fire is no shorter than v0.2.0's, although its causes are different. In seed 72 four streams stalled at the second transit router's death.
[Three causes of such stalls](connect-cost.md) were fixed afterwards. Seed 73 lost a machine, and its hottest host fell behind from 112 s to 117 s.

Seed 72 was run again at 0331d5e, with those fixes. No connect failed, but **P5 failed again,** with 3,660 stalls: the hottest host fell behind at 18 s, before any fault. At 114 s and 124 s a few other services stalled for up to 6 s, as in the recovery run below.
p99.9 was 2,327 / 2,387 before the fire, 292 / 551 after it, 2,889 / 3,259 with one survivor and 329 / 647 after the return. T4 was 738 and 228.
So whether a run passes depends on the busiest hosting processes and the machines under them. In seed 73 the hypervisor withheld about 2 of that machine's 8 cores just before the stall.

## Forced recovery, at 0331d5e

`region-fire-recover.yaml`, seed 74, once. The first write came after 1,703 ms and the first login after 415 ms, and no stream was lost. **The run failed P5.**

- 2,334 connects that started in the 8 s after the recovery failed, most with `OUTCOME_UNKNOWN`, and connects to all services were slow for 25 s. Every router reconnected, revalidated
  everything it held and had its hosts bind again, and about 1,900 binds were refused with `OVERLOADED`. My guess is that egresses then held opens whose index predates the recovery
  until a controller had checked them, behind that queue. [That was confirmed, and fixed](recovery-revalidation.md).
- At 38 s and 154 s a few services stalled for up to 8 s. They seem to share one machine. The cause was not traced.

`hot-service.yaml`, seed 76, on four 8-core machines: no connect failed, but streams stalled for up to 3 s after the silent router, and the generator's lag of 14 ms voids the run.

One attempt to lose the east's routers and hosts too at full scale says nothing: the east's devices had not finished their set-up when it began.
[Scale 5 of `region-loss.yaml`](region-loss.md) is the largest valid run of that kind.

## The tail at a725734

The slow connects of every run, listed by second, shard and service, fall into three groups.

| Group | Sign | Cause |
|---|---|---|
| One service, all shards | Every 30 to 50 s | A garbage collection in the hottest host. Marking 600 MB takes 0.2 to 0.7 s, and the backlog can last 3 s. |
| One shard, all services | The generator of that shard lags by 50 to 180 ms | A garbage collection in a process that simulates about 4,000 devices and 50 routers. Real devices do not share one. |
| Paths through a dead router | 50 s, 55 s and 60 s | The repair itself. |

The hottest host's process used 2.3 cores with its two routers, and held its lock about 45% of the time: 47 s of 200 for incoming frames, 12 s for timers, and the rest for the application's calls.
Public-key work is a quarter of its CPU, and runs outside the lock. [The busy host](busy-host.md) has what followed.

## After the busy host and the event loop, at 5b2267c

121 virtual machines with 384 cores, and the simulator's defaults in every process. The budget for machines allowed about three runs, and three set-ups failed.

| Set-up | Cause |
|---|---|
| Two attempts at the reference run | To save cores I gave the east's controllers 4 instead of 8. The configuration's routers are applied last, so 4,000 routers were refused meanwhile, and each tried every controller again within a second. The handshakes saturated the leader and its network, writes lost their quorum, and the configuration took 84 s instead of 22. I then started the edge shards later. A refused router now backs off to 8 s (74acc65), which was not run at this scale. |
| `region-fire-recover.yaml`, twice | My mistake: it started while some workers of the run before still held their ports. **The fix for the slow connects after a recovery has therefore not run at full scale.** |

### The reference scenario, seed 92, once

**It passed every check.** None of 3,001,143 connects failed or was repeated, and no stream was lost or stalled. The hottest host's slowest connect outside a fault took 353 ms, where it had stalled for seconds.

| | p99.9 before the fire, warm / cold | After the fire | One survivor | After the return | T3 | T4 transit; egress | T5 | T6 | T7, MiB | Cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 5b2267c | 136 / 201 | 301 / 548 | 140 / 552 | 179 / 222 | 1,988; 4,087 | 333; 634 | 265 | 454 | 1,318 | 76: access 42, hosting 18, transit 11, controllers 4 |

The median connect takes 46 ms instead of 40, which is the price of the event loop's tick. Connects over 250 ms, by second:

| Second | Count, warm; cold | Where | Cause |
|---|---|---|---|
| 60 to 62 | 1,204; 225 | 3 of 37 access machines have nearly all, and one has 857 | The hosting routers' death. That machine ran at 69% with another 12 to 16% withheld by its host, and the others' slowest connects took about 350 ms. What the three spent their time on was not profiled. |
| 101 and 102 | 0; 365 | Everywhere | Logins, while the last controller takes over 1.6 million circuits. It used 61% of 8 cores, with 9% withheld. |
| 21, 35 and 65 | 207; 3 | One to three machines each | The generator of those shards lagged too |
| 120, 173 and 199 | 758; 1 | The most popular service | Probably its host's collections. The slowest took 353 ms. |

So T1 after the fire is no better than v0.2.0's, and is decided by three seconds on three machines: a report without two shards, one of them among the three, gave 258 ms.
T3 is set by the last ingresses, and T4 for a reset egress is three times the earlier runs'. I did not find out whether the machines or the new code cause that.

### The east's routers and hosts too, seed 93, once

The reference population with three hosts for each service and a fallback router for each device, for 45 s. Everything in the east dies at 8 s. **The run failed, and did not recover in the 37 s that followed.**

| Devices of | Warm connects failed after the fire | In the last 12 s |
|---|---|---|
| East | 193,738 of 210,274 | 90,635 of 101,242 |
| Central | 62,861 of 69,230 | 30,634 of 33,249 |
| West | 0 of 77,746, with a p99.9 of 723 ms | 0 of 37,465, with 35 ms |

The simulator sends every device of the east to the central region. Its 7 access machines, with 28 cores of which a sixth was withheld, got 180,000 TLS handshakes and 1.2 million streams to resume on top of their own 58,000 devices.
They were at 55% before, and stayed saturated. Two processes also reached their 20,000 descriptors. The central devices run in the routers' processes, so admission refused their dials, and the logs name at least 2,500 lost streams.
The generator lagged by 188 ms, which voids the run's latencies.

Those machines could not have carried four times their load with any software. But goodput should have stayed near their old load, and fell to a third of it.
That is the saturation by handshakes which [the overload's journal](overload.md) leaves unsolved. A router that refused new devices cheaply, before TLS, would be the next thing to try.
