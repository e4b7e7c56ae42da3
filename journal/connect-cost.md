# What a connect costs

## Problem

The reference load should take no more CPU than v0.2.0's, and half if possible. Profiles of all three roles show system calls and the Go scheduler's wake-ups on top, and they follow the number of socket writes.
So the unit here is writes for each connect, with all other traffic of the scenario divided among the connects.

Method: `region-fire.yaml --scale 0.03 --seed 21` without faults, 30 s, one run each, on a quiet 8-core VM. A temporary counter attributed each write to its first frame that could not wait.
A route has 4.7 hops from device to host. For each connect the scenario also has 1.33 echo exchanges and 20 device-seconds of idleness.

| Writes for each connect | Before | Deferred acknowledgments | Roofline |
|---|---|---|---|
| Open, two routes | 8.6 | 8.6 | 4.7 |
| Reply | 4.8 | 4.8 | 4.7 |
| Echo exchanges | 12.7 | 12.7 | 12.5 |
| Close | 4.7 | 4.7 | 4.7 |
| Acknowledgments of replies and closes | 15.8 | 1.4 | 0 |
| `CloseChannel` | 0.9 | 0.9 | 0 |
| Device keepalives and their answers | 3.9 | 3.8 | 2.0 |
| Controllers' statuses, heartbeats, reports, logins and resolves | 6.8 | 6.8 | |
| Link heartbeats | 0.5 | 0.6 | |
| Audits, 8 frames | 0.2 | 0.3 | 0 |
| **All, by the simulator's count** | **59.2** | **45.0** | 28.6 and the controllers |
| CPU of all nodes, ms | 9.76 | 9.01 | |

Each write is one packet, and TCP may add an acknowledgment. The 14 writes that went saved 0.75 ms, or 53 µs each. At that price the 45 that remain are a quarter of the CPU:
at this scale the rest includes 2 ms of controllers, which mostly does not grow with the load, the load generator, and 0.3 ms of handshakes. Cycles were not counted, because the VM has no performance counters.

An idle device costs two writes in 10 s, where one would prove it alive. The answer carries the beacon for its next login and tells it of a dead router, so it stays.
An idle link costs two writes in 3 s, or in 0.5 s between transit routers.

## Deferred acknowledgments

A reply that holds the first acknowledgment of its request is covered by the requester's timeout, so its own acknowledgment waits up to 8 s for the next request or the close.
If the reply is lost, the requester's ping makes the sender repeat it, and the slowest exchange over a dying route stays at 187 ms. The host then also has no timeout for most replies, so an overloaded host sends no probes for them.
The close of a stream with nothing left to deliver travels at once, and is acknowledged in the background class. On links such frames almost always share a packet: 5.2 frames took 0.14 writes.

The price: if a route dies silently just then, such a close reaches the host after 2.6 s instead of 150 ms. `CloseWrite`, a close behind unacknowledged data, and `Shutdown` do not wait.

| Rejected | Why |
|---|---|
| No acknowledgment of a close | A lost close would reach the server as a reset, and a printer would discard a complete job |
| The close itself in the background class | It saves about 3 writes, and delays the server's EOF by 400 ms or more |

## Opens on both routes, or hedged

The first 90 s of the same scenario with its faults, one run each. The hedged open takes the second route at its first timeout.

| | Writes for each connect | CPU, ms | Warm p99; p99.9 after the fire | Cold p99.9 |
|---|---|---|---|---|
| **Both routes** | 46.6 | 9.53 | 86; 97 ms | 144 ms |
| Hedged | 43.1 | 9.34 | 92; 390 ms | 632 ms |

## Data gaps after a second transit router's death, and after resets

Both runs showed data gaps of 1.8 s when a second transit router died 5 s after the first. Asking again each second for routes that a hint had made share a router did not remove them.
Later, `region-fire.yaml --scale 0.03 --seed 51` had a p99 of 492 ms, and `router-deaths.yaml` 366 ms after an egress's reset and 841 ms after an ingress's.
A temporary log of every timeout, repair, route change and connection attempt showed four causes.

| Cause | Evidence | Fix |
|---|---|---|
| A host repeated a lost deferred reply on the route of the ping, but stayed on the dead route. The client had nothing in flight and followed without a new generation, so the next reply waited for the host's own timeout. | All 9 slow streams of one run, after either death | The host continues on the route of the repetition. |
| A repair made the ingress suspect the route that it had not taken, and nothing tested that route. After 1.5 s of idleness its healthy routers became hints, and the controller found no disjoint pair. | Hints that named only live routers, and routes that shared one, 3.7 and 4.3 s after the first death | The ingress probes a suspected route after 500 ms. |
| When both routes of an entry changed, the first new one took the failed index. The live egress moved there, and the dead, retained one to the index to which devices were moving. | Repairs went to the dead egress, and the gaps were 350 to 415 ms | Each egress keeps its index. |
| A device dialed its killed ingress three or four more times during its handshake with the next. About 280 devices and both ends of their handshakes share one process of 4 processors. | The process used 2.7 s of CPU in 0.9 s | Quick retries wait while another attempt is expected to succeed. |

p99 in ms, on an 8-core VM, one run each with all four fixes. The first two were not measured apart.

| | Before | After |
|---|---|---|
| Two silent transit routers | 492, at most 574 | 207, at most 208 |
| Reset of an egress, device sends | 366; 404 | 200 |
| Reset of an ingress, device sends | 841; 851 | 314 |

The last fix alone, in a scenario of 10 s with only that fault, alternately: 746, 645 and 875 ms without it, and 576, 596 and 420 with it. One earlier run with it had 859.
**This gap still exceeds 600 ms in some runs.** With 8 processors for the process it was 543 ms in the short scenario and 685 ms in the whole one, so more processors are no remedy on this VM.
The profile has no single large cost: handshakes are 21%, dials 10%, and the collector 9%. The spread between runs is not explained.

Wrong guesses: a stale alternate route at the host, the endpoint's probe budget (every slow stream had credit), and a regression behind the ingress's figure (commit 77bbd61 has 760 ms on the same VM).
The gaps over 1 s did not occur in the logged runs, so that the second cause explains them is an inference.

Not changed: a host whose replies are all deferred never measures its round trip. It keeps the open's estimate, which in the slow streams was 109 to 248 ms where the client measured 38 to 80, and its own timeouts are as much longer. This was [fixed later](busy-host.md#three-faults).

## One connection through `proxy` and `host`

Four cores of the same VM, one router, a median of 300 and 3 s of download, three rounds. Direct TCP took 0.91 ms to connect and echo, and 0.54 ms for an echo, so wake-ups on this VM are slow.

| | New connection and echo, ms | Echo, ms | Mbit/s |
|---|---|---|---|
| v0.2.0 | 3.2 to 3.7 | 1.3 to 1.6 | 2,142 to 2,737 |
| Now, two runs | 3.6 to 5.8; 2.4 to 2.8 | 1.7 to 2.0; 0.9 to 1.4 | 1,890 to 2,337; 2,150 to 2,507 |

The runs differ more than the versions do. The sender is one goroutine at 98% of a core: 42% system calls, 30% AES-GCM for the stream and for TLS, 16% copies.
On a busy machine, segments of 64 KiB changed nothing (2,915 to 2,953 Mbit/s against 2,573 to 3,093), and handing TLS and the write to another goroutine was slower (2,045 to 2,497). Neither was kept, nor measured on a quiet machine.

## The profile by category, before and after the event loop

`perf` at 999 Hz for 8 s of `region-fire.yaml --scale 0.06 --seed 21` without faults, on 8 of 32 cores, one run each, with the controllers. Each sample goes to its kernel entry, or to its innermost known package.
[The event loop](event-loop.md) has each change by itself.

| ms of CPU for each connect | 1faf3cd | After | Share now |
|---|---|---|---|
| The product's code: endpoints 0.43, transport 0.40, routers 0.39, devices 0.15, controllers 0.13, the loop and others 0.31 | 1.76 | 1.80 | 34% |
| Wake-ups: Go's scheduler, futexes, epoll, the monitor thread, interrupts | 1.65 | 1.20 | 22% |
| The kernel's socket writes and reads | 1.20 | 0.93 | 17% |
| Allocation, collection, stack growth | 0.57 | 0.48 | 9% |
| The simulator: delay lines, generator, history | 0.66 | 0.43 | 8% |
| TLS records | 0.38 | 0.34 | 6% |
| Public keys | 0.24 | 0.18 | 3% |
| **All** | **6.46** | **5.37** | |

The simulator's own share of the saving is 0.23 ms, and part of the collector's 0.08 ms. The set-up went from 59 to 39 s, also by cheaper handshakes.

**Half was not reached.** A connect still takes 44 writes. A forwarded frame costs 26 to 35 µs, nearly all of it first accesses to cold memory: the socket, two TLS states, the connection and the link.
Without any wake-up the figure would be 4.2 ms, and at the roofline's 29 writes about 3 ms. The other 15 writes buy the second route of an open, the devices' check of their router, and the controllers' statuses.

The gain depends on what the VM's other cores do, because they share its cache. Alternating runs at scale 0.025 on 4 cores, while the load average was 56 to 96 and other processes ran on those cores,
took 7.77, 7.06 and 6.80 ms before, and 5.59, 6.57 and 7.07 ms at 1aa2354. `hot-service.yaml --scale 0.25` took 5.98 and 4.43 ms.

The whole fire at scale 0.07 passes on 8 cores (139a708, seed 91): 5.46 cores, of which the controllers' 1.15 hardly depend on the scale, and a warm p99.9 of 168 ms after the fire.
Scale 0.1 was not run there: it would need about 7.3 cores.
Its slowest connects, 0.5 to 2 s, all started 30 to 75 ms before a transit router's death. 1faf3cd has such connects too. Probably their reply is lost, and an open is first repeated at its second timeout.
