# Go's poller in place of the event loop

## Problem

An application that imported the SDK got a process-wide epoll loop and a cache of stream keys. `ServeTLS` installed a heap ballast, and the commands sampled their load twenty times a second to set `GOMAXPROCS`.
The SDK had to lose all of it. A router could keep [the loop](event-loop.md) only if it won with one node in each process, which had never been measured.

## Both designs

9ffeee9 is the loop with [shared writes](node-capacity.md), and a543019 is Go's poller with them. `bench overload --rate N --factor 0 --duration 4s` on six cores, µs of CPU for a connect.
Each row's cells ran one after another, once. The VM's other cores were saturated, and one binary's figure moved by half within minutes, so compare only within a row.

| Load | Node | Loop and `processors` | Loop alone | Go's poller |
|---|---|---|---|---|
| 300 a second over 8 routers of each role | edge routers, on 5 cores | 483; 492 | 725; 742 | 500; 492 |
| 5,000 a second | transit routers, on 5 cores | 23 | | 49 |
| The same, later | transit; egress | | 41; 57 | 65; 84 |
| | the ingress, on one core | | 70 | 93 |
| The same, with the ingress saturated by three busy loops | the ingress | | 57 | 53 |

**The loop wins at a moderate load, by a quarter to a third.** Without `processors` it loses a third at a light load, where its own timer wakes threads. At saturation the two cost the same, because nothing sleeps.
There the loop had the better tail (p99 37 against 173 ms, and it survived 6,500 a second where the poller collapsed), because it served links before devices.
That was before a router [admitted its opens in turns](admission-at-the-bottleneck.md), and was not measured again.

The poller was chosen. Nearly all of 4,000 routers are lightly loaded, a machine's capacity is decided at saturation, and the loop is 700 lines and a second way to read a socket.
A loop for each router would also not give back the simulator's figures, which came from hundreds of routers sharing one.

**The price is real.** `region-fire.yaml` at scale 0.1 on five VMs went from 7.55 to 10.64 cores for routers, hosts and controllers, in one run each, with other changes in between.
A third of a transit process was the scheduler and its futexes. If routers' CPU at a moderate load ever matters more than their code, bring the loop back for links alone.

## What replaces the loop's other jobs

| The loop | Now |
|---|---|
| Timers fire after input | `overload.Alarm` waits for the input only if it is 15 ms late. At 3 ms the kernel's own timer slack could trigger it in an idle process. |
| A hop knows how long its input waited | A hop that is probed measures one round every 50 ms. A kernel timestamp would be that of a read's last packet, and the gap between reads is a thin line's packet time; neither was built. |
| Raw system calls | Kept, on Go's descriptors. An ordinary call wakes the monitor thread, which then sleeps 20 µs at a time. One left in the delayed write cost an ingress 2,500 sleeps a second. Without it and two needless yields, 283 µs a connect became 207. |
| The ballast | Nothing. `GOGC=400` changed a host's 199 and 220 µs to 211 and 190, which is noise. Floods' tails were not measured again. |

## The simulator's share

`data-center-fire.yaml` without faults at scale 0.02, six cores, two alternating runs. Cores of the access, hosting and transit processes:

| | Cores | Median connect |
|---|---|---|
| The loop (b970a67) | 0.87; 0.94 | 11; 12 ms |
| Go's poller, and raw calls in `faultnet` | 1.10; 1.08 | 11; 11 ms |
| `faultnet` polls its sockets on a tick (6c31e4f) | 1.05; 1.19 | 15; 15 ms |
| That with `GOMAXPROCS=2` | 1.19; 1.17 | 16; 16 ms |

I expected the tick to save a fifth, because a delayed frame wakes its process twice. It saved nothing, and is removed.

## Idle processes

Voluntary context switches a second of all threads, over 20 s beside `holdfast dev`, one run each:

| | `proxy` | `host` | `tunnel` | Edge; transit router |
|---|---|---|---|---|
| v0.3.0 | 79 | 88 | 22 | 113; 118 |
| Without `processors` and the loop | 3.9 | 17 | 25 | 34; 41 |
| The timer also follows an answered timeout (c56c9ee) | 2.4 | 15 | 29 | 30; 43 |
| Aim | 5 | 5 | 5 | 20 |

A trace shows why three miss. One Go timer costs about five wake-ups: the poller wakes a millisecond early and again, the monitor thread twice, and a second thread looks for work.
A timer that was moved still wakes them at its old time, so the last row gains little. `host` has two pings and a health check in 2 s, and `tunnel` then reread the system's state each second.
A router has 10 statuses a second, its heartbeat, and two writes in 3 s for each idle link. A timerfd would cost one wake-up, but also a descriptor for each client and a second timer for other systems. It was not built.
