# Where the time goes at full size

## Question and method

At a tenth of the size, no connect fails beside slow machines any more. Only many machines can say whether that holds for the busiest service's 2,400 connects a second and for 4,000 replicas of the feed, and where a connect's time goes there.

Fixed before the run: `scenarios/data-center-fire.yaml` at scale 1, seed 111, once, with `--profile` and real delays of 30, 40 and 70 ms between the regions. No machine is replaced for its steal time, because that is among the things to measure.
The run was of e1a17183, with 120 shards on 120 virtual machines and 561 cores. Their processors differ by up to a factor of 2, and their traffic passes a tunnel that uses their own cores. The figures are those of its `time.txt` and profiles.

**The run is void,** because the generator's p99 lag was 10.6 ms against a limit of 10, **and it failed P5, F2 and F3.**  of 2.2 million connects in the windows before the region's return failed. After the return, 3,744 did.

## The table

The *limit* of a warm connect is one round trip from its site to the nearest running host. A cold one adds one to the nearest running controller. It counts no computing, which at the roofline is under 1 ms.
A recovery's limit is the silence that tells a death from a delay, about 100 ms, plus two round trips. A takeover's is the 0.4 s until the first router gave up the owner, plus 1.2 million circuits at the 250,000 a second that each of two controllers can set up.

| Phase | Limit | Half | 90% | Slowest 1%; 0.1% | Last | Why the last were last |
|---|---|---|---|---|---|---|
| Set-up of 300,000 devices and 2 million circuits, by machine | not counted | 81 s | 83 s | | 84 s | No tail. Not broken down. |
| Warm connect before the fire | 3 ms; 70 at 0.1% | 9 ms | 16 ms | 64; 95 ms | 1.1 s | Distance at 1%. Of the slowest 0.1%, 86% made a second attempt: they [started in its last second](cost-of-news.md), and met the fire. |
| **Warm connect in the minute after the fire** | 30 ms; 70 at 0.1% | 38 ms | 94 ms | **462; 1,384 ms** | 7.1 s | 97% of their time is queues and timeouts. They fall in the 7 s after the fire, at each router's death, and at 66 s. |
| Cold connect in that minute | 60 ms; 100 at 0.1% | 115 ms | 237 ms | 841; 2,278 ms | 6.8 s | Two thirds of it is the login. One survivor was 90% busy, and the other's machine lost 24% of its time to the hypervisor. |
| Warm connect with one controller | 30 ms; 70 at 0.1% | 36 ms | 60 ms | 185; 497 ms | 1.6 s | Queues: only 4% of the slowest 0.1% made a second attempt |
| Warm connect after the return | 3 ms; 70 at 0.1% | 38 ms | 483 ms | 5.7 s; failed | failed | A feedback loop: see below |
| The fire's last slow connect, by machine of devices | 0.25 s | 3.9 s | 4.2 s | | 7.2 s | A dial to a dead host. Its machine was 65% busy, with 6% steal. |
| The same at the two transit routers' deaths | 0.25 s | 2.7; 3.1 s | 3.2; 3.2 s | | 3.9; 3.2 s | The measure ends with dials that start 3 s after the fault, so these are lower bounds: every machine still had slow ones then. |
| Takeover of 1.2 million circuits | 2.9 s | 4.5 s | 5.7 s | | 8.1 s | Both survivors were short of processors, as above |

Of the 34 ms of the fastest 90% of warm connects after the fire, 18.5 are the distance to the nearest host, 0.8 a farther host, 0.5 the generator, and 14 the hops inside regions, computing and queues. Before the fire those 14 are 5.5.

| In the minute after the fire | Computing | Kernel | Disk | Steal | Idle |
|---|---|---|---|---|---|
| Median machine | 25% | 26% | 0% | 1% | 47% |
| Machine at 90% | 31% | 25% | 0% | 12% | 32% |
| Busiest machine, a controller's | 31% | 25% | 0% | 24% | 19% |

| Role | Cores computing | Cores in the kernel | Threads waiting for a core | Share of its CPU in socket writes | In Go's scheduler |
|---|---|---|---|---|---|
| Access routers | 29.6 | 15.8 | 36.8 | 18% | 16% |
| Devices | 30.8 | 11.9 | 38.8 | 11% | 17% |
| Hosts | 14.0 | 4.7 | 15.6 | 9% | 11% |
| Hosting routers | 5.9 | 5.3 | 13.3 | 25% | 19% |
| Transit routers | 7.5 | 6.8 | 27.6 | 30% | 25% |
| Controllers | 5.1 | 1.3 | 4.8 | 11% (one survivor) | not counted |

The last two columns are of the whole run. Idle time is waiting for the next arrival or for the network: the load is open-loop, and no machine waits for a disk.

## What it says

- **The typical connect is within twice the limit after the fire, and the slowest 0.1% are 20 times above it.** So the tail is the work, and not the mean.
- **Machines are half idle, and yet as many threads wait for a core as run.** Load arrives in bursts, probably because one status or one death wakes a hundred routers of a process at once. A connect costs 56 socket writes after the fire, and each wakes a thread at the other end.
  Fewer writes and wake-ups shorten these queues, and spreading out the work that follows a fault shortens them where the tail is.
- **The busiest service is no longer special.** It has 15% of the slow connects after the return, which is its share of all, and about half only at the transit routers' deaths. At 81af9fb9 it had most of 5,597 failures.
- **The return of a region is now the hardest case.** Controllers served 102,000 requests for a path, 116,000 for tickets and 71,000 lookups in 40 s, against 0, 154 and 3,000 in the 30 s before the fire. Access routers went from 32 to 58 cores, and refused dials.
  It eased at 176 s, and began again at 189 s, when one transit router's machine lost half of its time. [Its own entry](return-of-a-region.md) has the diagnosis: those requests were not the routers' load, and the first episode was one starved machine.
- **Routers tried 565,000 connections to dead peers in the minute after the fire,** and asked for routes 207,000 times. [A later entry](cost-of-news.md) traces both.

## What stands in the way

The wake-ups and the bursts above, and steal time: 15 cores on average, and up to 60% of one machine. One run cannot separate the product's tail from the machines'. Only the return has had changes since, and those have not run at this size.

## Question for the second run

A loss is now announced once for an egress, and ingresses index their routes. Only 4,000 routers can show whether the return of a region still feeds on itself, and what the fire's tail is without the burst of records.
Fixed before the run: the same scenario and placement at scale 1, seed 112, once, with a profile for each window. No machine is replaced for its steal time.

## Question for the third run

In the second run every failed connect was on an access machine that had run out of processors for a few seconds. An ingress with few dials now sheds none, which only the deterministic simulation has shown.
Does any connect still fail on such a machine, and what uses its processors in the 10 s after the fire? The same placement, seed 113, once, with profiles of those 10 s.

## The second and third runs

Both were valid. They ran on 565 and 566 cores, for 72 core-hours each.

| | First (e1a17183) | Second (a1fd19fe) | Third (d58f16f2) | Limit |
|---|---|---|---|---|
| Generator's lag, p99 | 10.6 ms, void | 6.0 ms | 3.7 ms | |
| Failed checks | P5, F2, F3 | P5 | P5 | |
| Stalls of intact streams | 13,176 | 1,334 | 68 | 0 |
| Failed connects: after the fire; after the return | 0; 3,744 | 896; 1,004 | 8; 0 | 0 |
| Warm connect after the fire: half; 1%; 0.1% | 38; 462; 1,384 ms | 38; 619; 5,834 ms | 37; 258; 740 ms | 30; 30; 70 ms |
| Cold | 115; 841; 2,278 ms | 86; 984; 5,247 ms | 82; 458; 1,107 ms | 60; 60; 100 ms |
| Warm with one controller | 36; 185; 497 ms | 36; 107; 226 ms | 36; 77; 156 ms | 30; 30; 70 ms |
| Warm after the return | 38 ms; 5.7 s; failed | 19; 868 ms; failed | 13; 249; 883 ms | 3; 30; 70 ms |
| The fire's last slow connect, by machine: half; 90%; last | 3.9; 4.2; 7.2 s | 3.2; 3.5; 8.5 s | 2.4; 3.0; 3.3 s | 0.25 s |
| Takeover: half; 90%; last | 4.5; 5.7; 8.1 s | 2.9; 3.6; 8.3 s | 2.9; 3.6; 4.0 s | 2.9 s |
| Pause in a stream, p99: silent transit; killed egress | | 1,217; 809 ms | 1,568; 906 ms | about 250 ms |
| Socket writes for a connect after the fire | 56 | 50 | 47 | 21 of the application |
| Cores in that minute, without steal | 139 | 134 | 127 | |

**In the second run the last were last because their machine was full.** Each failure was on one of a few access machines, which went from half busy to 90% for 2 to 9 s after a fault, with little steal.
Their routers, with about four dials a second each, took the lateness for their own overload, and refused. [A starved router now refuses nothing](starved-router.md) below 80 opens a second.

**The third run does not prove that fix by itself.** It also has other changes, a simulator that no longer polls each idle stream, which took 6% of the devices' CPU, and other machines. Its fullest machine after the fire was a transit router's.
Its 8 failures were in the west, between 60 and 63 s, after the hosting routers were killed and while a transit machine there lost a third of its time to the hypervisor. That link is by timing alone.

The takeover and the window with one controller are within about twice their limits. The slowest 0.1% after the fire and the return are still 10 times above theirs, and the pauses in streams 4 to 6 times.

## Question for the fourth run

[The largest causes of the surge](surge-after-a-fault.md) are removed, and two rules of admission have changed, all without a run at this size. Do intact streams still stall? The same placement, seed 114, once.

## The fourth run

Commit e7724197 on 561 cores, valid with a lag of 2.8 ms. **No connect failed. Of the checks only P5 did,** with 28 stalls. The five that the report lists began 2.6 s after the first transit router's death, and all at one ingress.

| | Third | Fourth | Limit |
|---|---|---|---|
| Warm connect after the fire: half; 1%; 0.1% | 37; 258; 740 ms | 36; 225; 624 ms | 30; 30; 70 ms |
| Cold | 82; 458; 1,107 ms | 98; 953; 1,349 ms | 60; 60; 100 ms |
| Warm after the return | 13; 249; 883 ms | 12; 151; 820 ms | 3; 30; 70 ms |
| Cold after the return | 40; 577; 1,668 ms | 51; 2,108; 3,116 ms | 6; 33; 73 ms |
| The fire's last slow connect, by machine: half; 90%; last | 2.4; 3.0; 3.3 s | 3.7; 3.8; 5.1 s | 0.25 s |
| Takeover: half; 90%; last | 2.9; 3.6; 4.0 s | 4.1; 5.3; 5.5 s | 2.9 s |
| Pause in a stream, p99: silent transit; killed egress | 1,568; 906 ms | 791; 408 ms | about 250 ms |
| Cores of access routers: before; after the fire; after the return | 32; 42; 47 | 32; 36; 38 | |
| Cores of controllers, likewise | 5.8; 4.4; 10.8 | 6.9; 4.9; 15.1 | |
| Socket writes for a connect after the fire | 47 | 48 | 21 of the application |

The surge of the access routers fell by over half. Everything that waits for a controller got slower: cold connects, the takeover and the fire's last slow connect. The controllers took a fifth more CPU even before the fire,
and the fullest machine after the return was a controller's, with 28% steal. So slower machines are the likelier cause, but one run cannot exclude the product.
The fire's last slow connect was on an access machine that was 84% busy, and so was the last one after the transit router's death.
