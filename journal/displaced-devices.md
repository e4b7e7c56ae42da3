# Devices that lose their ingress

## Problem

When a region burns, its devices arrive at the surviving routers together. Each resumed all its streams at once, each listener's resolve asked a controller,
and hosts gave the streams up after 26 s. `bench overload --node herd` shows it: devices with 7 streams each fall back to one router.

12,000 clients in one process saturate the five cores beside the router (generator lag of 0.2 to 4.4 s at p99). So most runs use a quarter or a third of the devices,
and give the router that share of a core with `--competitors`. The generator still lags by 0.1 to 0.5 s at p99, which is part of the residents' figure.

## Idle streams

4,000 devices on a third of a core, one run for each row. The last two rows also include other changes to the router of the same minutes.

| Design | Last device attached; last stream moved | Streams lost, of 28,000 |
|---|---|---|
| v0.3.0 | 11.4 s; 11.6 s | 0 |
| Idle streams move at a uniform time within 15 s if the router has a level (9657275) | neither within 30 s | 24,265 |
| The same, and pings are limited | 23.6 s; not within 25 s | 0 |
| The ingress queues idle streams' opens, and pings are limited | 20.4 s; 25.1 s | 0 |
| The same, with a first repeat after 5 s instead of 2, and no ping after a resumption's pongs | 13.7 s; 17.8 s | 0 |

The first design passed the seeded simulation and collapsed on real processes. A count of frames showed why. Each device with anything overdue pinged four times a second,
12,000 a second in all, and input goes before opens. Opens then waited over 500 ms and were refused, and each came back with a resolve.
A random delay is an open loop: it cannot know the capacity. A resumption must be served sooner or later, so refusing it only adds work.

So an idle stream sends one open in the background class, and the ingress keeps it for up to 20 s in a queue that raises no level. A stream with data that is refused once
takes that queue too: without this, a simulated reset of 1,140 recently used streams lost 468. With the 10 s that a host used to wait after a reset it lost 1,043, so it now waits 26 s.

## Result

3,000 devices on a quarter of a core, seeds 11 to 13, alternately, on six otherwise idle cores. New is d1832e2.

| | Last slow connect, s | Last stream moved, s | Displaced connects failed, of about 4,450 | Residents' p99, ms | Streams lost |
|---|---|---|---|---|---|
| v0.3.0 | 13.6; 12.5; 12.2 | 15.2; 14.0; 13.6 | 514; 429; 385 | 1,393; 578; 993 | 0 |
| New | 9.9; 11.0; 10.9 | 13.8; 15.9; 14.2 | 225; 387; 304 | 590; 640; 683 | 0 |

The residents' target of 100 ms is missed. With 5,000 devices on that quarter, once each, v0.3.0 lost 2,355 streams and served everyone after 27 s. b391537 lost none, but took 35 s,
and failed 731 of the residents' connects against 304. With 12,000 devices on a whole core no stream was lost, and the last device attached after 30 s, with a generator lag of 4.4 s.
v0.3.0 was not measured at that size with a working generator. After a silent loss, which devices notice over 10 s, 3,100 devices on a third of a core failed no connect.

## With a standby

4,000 devices on a third of a core were attached after 1.2 s and had moved after 5.0 s, for 4.4 s of the router's CPU instead of 7.0. But on a quarter of a core, three runs with 3,000 devices took
12 to 19 s, and failed 31 to 39% of the residents' connects. No handshake paces such a herd: 21,000 resolves arrive within a second, one pass over the input takes about as long,
and the router takes its own links for dead for 4 s. No stream was lost. This is not fixed. Links need to be read ahead of devices.

## Choice of router

- Clients that lose their nearest routers take the others in a random order, up to 100 ms farther. By round trip, all of them took the next region.
  Widening the search at the first failure made a fifth of them move twice, so it now starts at the second.
- A client that a level keeps holding back leaves after 2 to 12 s, so about a tenth go each second until the level ends. Clients that are not held back stay, or one flood would drive its neighbors away.
- With a return after 16 to 32 s, doubling, 20 simulated clients still changed routers 17 to 22 times a minute: each one that returned displaced another. The return now waits 2.5 to 5 minutes.
  A router announces no spare capacity, so some such exchanges remain.

## Confirmation

A new connection's resolves wait for one confirmation if the router holds their ticket. Letting the first dial confirm it would be simpler, but a dial for a dead host
returns an error and no confirmation, so the others would have asked one after another.

## The generator's ports

12,000 devices on one address left the kernel searching for a free port, which took up to a quarter of the generator's cores, while the router was 30% busy for 3 to 4 s.
The benchmark now widens the range, keeps no `TIME_WAIT`, and touches its heap first (8c286bd). **That gain is the benchmark's:** once each, the generator's lag fell from 184 to 51 ms,
the last attachment from 18.5 to 14.8 s, and the failed connects from 3,214 to 1,740.

In that run the router spent 31% on TLS handshakes, 21% on writes, 8% on other system calls and 10% on collections. The residents' p99 was 285 ms. Their slow connects came in the first 2 s,
and then in bursts of about 0.3 s, as often as the collections, which take half to three quarters of the core while they last.

## A herd that is too large

4,500 devices on 0.27 of a core are 1.4 times the target's density. **2b90f69 lost 1,651 of their 31,500 streams.** The last ones moved after more than the 50 s for which a host keeps them.
From 40 s on, the benchmark's own check of every stream competed with them.

A round started three handshakes, which bring 21 resumptions, but only 8 resumptions. Those then waited for up to 27 s, were repeated, and left the fair queue one for each device, so each cost a write.

| Least turn of resumptions, one run each | Longest wait in the trace | Last device attached | Streams lost | Residents' connects failed, of about 4,000 |
|---|---|---|---|---|
| 8 | 27 s | 35 s | 1,651 | 472 |
| **32** (34e1c58) | 2 s | just over 40 s | 0 | 99 |

The limit itself remains: a router that needs over 50 s for its herd loses streams.

With a standby, 5,000 devices on 0.45 of a core had moved after 5.3 s, with two failed connects and no lost stream (2b90f69). The residents' p99 was 751 ms, from the first second's 35,000 resolves.
