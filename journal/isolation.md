# A neighbor's latency during a flood

## Problem

With budgets and the scheduler, nobody failed during a flood, but p99 rose from 4 ms to between 25 and 490 ms. The first explanation was that the flood shared the
cores. That was mostly wrong: the median echo beside 256 uploads was 45 ms, and a single upload gave 14 ms.

All runs here are `holdfast-sim bench isolation` for 3 to 6 s, once each unless a range is given, with every process and the flood on the same 6 cores of a busy virtual machine.
The echo passes six processes each way. Times are in ms. Identical builds gave a p99 between 13 and 34 in the `receive` flood, so small differences mean nothing.
The causes were found by printing the slowest sample of each quarter of a second.

## Causes

| Cause | Evidence | Change | Echo p50 / p99, before | After |
|---|---|---|---|---|
| Each hop kept its target of 9 ms, and as much again where it took a busy processor for foreign traffic | The delay followed the limit: 54 / 85 without a bound, 10 / 38 at 256 KB, 4.8 / 21 at 64 KB, 3.4 / 19 at 16 KB | A hop of several identities has at most its base round trip at 5 Gbit/s in flight, plus 32 KiB, and later 16 | `send`: 46 / 86 | 2.6 to 4.2 / 10 to 14 |
| Linux tries every even port before an odd one | The `dial` flood stopped at 14,100 connections in every run, with a pause of 860 ms. Half of the range is 14,116 | `IP_LOCAL_PORT_RANGE` on a host's sockets | `dial`: 3.2 / 474 | 2.0 / 7.0, with the next change |
| One identity's burst of opens took every processor, in the host and in the server behind it | A steady 45 to 57 ms for a connect, before that pause | A host offers one identity 2,000 new streams a second, and a router relays its requests at that pace | `dial`, slowest connect of a quarter second: 45 to 57 | 4 to 14 |
| The kernel's descriptor table doubles, and waits for an RCU grace period each time | In the `open` flood, pauses of 35 to 72 ms at doubling intervals | Servers grow the table at start | `open`, connect p99: 53 | 20 |
| Hundreds of one identity's goroutines queued for the host's lock | With a log of every wait over 4 ms, the lock's were up to 23 ms at the start of a download flood. On 32 cores those floods were as bad as on 6. | One goroutine of each identity waits for the lock at a time | `receive`, p99: 21; 66. `unread-download`: 35; 43 | 17; 19. 22; 34 |
| A stream buffered three congestion windows, whatever its peer or its account let it send | 68 of the host's 102 MB were send buffers | The buffer follows the least of the three limits | Host's RSS in those floods, MiB: 175; 240 | 130; 180, and with the turns 117; 130. No change in latency by itself. |
| A server's heap of 4 MB was collected many times a second | On 32 cores, with four floods side by side for 8 s, three runs each, alternately | A floor of 32 MiB under the live heap, which costs 5 to 20 MiB of RSS under load | Median p99 of `dial`, `send`, `receive`, `unread-download`: 9.9; 12; 12; 12 | 5.8; 7.9; 7.2; 7.1 |

The pace was first 8 operations in each 4 ms. Even spacing gave an echo p99 of 6.5 and 8.9 in the `open` flood, where groups gave 10 and 11.

## What the ceiling costs

On this path the flood's goodput fell from 2.1 Gbit/s to between 0.7 and 1.2, because each hop now waits for its acknowledgments and writes in smaller pieces.
So it applies only to a hop that has carried two identities within a minute. It cannot bind on a line of 100 Mbit/s or less with a round trip over 0.3 ms,
nor below 5 Gbit/s on a path whose delay is distance. `bench link` at 90 and 95 Mbit/s still gave 97 to 99% of direct TCP's goodput.

On a quiet 32-core machine, three runs of 10 s each, 16 KiB instead of 32 took the median echo p99 from 5.9 to 5.3 in `send` and from 7.2 to 6.4 in `unread-upload`, beside an idle 3.0.
It cost 6% and 24% of the floods' goodput. I kept it, because the target is about the neighbor.

The price of the exception: a neighbor that has been silent for over a minute finds the long queue with its first frames.

## Options that lost

| Option | Result |
|---|---|
| A fixed rate for a shared hop, in large writes | No better for the same goodput: 2.7 / 11 at 690 Mbit/s, and 2.2 / 5.7 at 360. A fixed rate also fits only one speed of processor. A trial of five lines, not committed. |
| A smaller ceiling, 16 KiB with no term for distance | 2.4 / 7.0 at 540 Mbit/s, but it would starve any hop that is not loopback |
| 16 KiB instead of 32, and 1,250 operations a second, beside the heap's floor | 7.2; 8.9; 8.8; 9.3 in the same runs, so no gain, for a quarter less goodput. But the host withheld processors in those runs: see below. |
| Reads of at most 64 KiB | No change |
| All processors from the start, instead of one until there is load | No change beyond the runs' spread |
| Longer intervals between probes | No change in latency or CPU |
| A lower target delay for short hops | Not built. At this scale a sample is mostly wake-up noise, and the drain would call it foreign. |
| A rate limit on opens that refuses | Not built. A burst large enough for a gateway's 10,000 flows covers the whole flood, and a refused flood retries without a pause. |
| Pacing opens at the ingress | Not built. It would also pace the resumption of a gateway's streams. The host can tell a new stream from a resumed one. |
| No growth of a congestion window behind a queue of the account's own, or beyond its share of the account's limit | The host's RSS fell from 175 to between 141 and 163 MiB, and the latency did not change |
| 1 MiB in flight for an account, instead of 7 | Half the RSS and half the goodput, and the same burst at the start |
| Taking the event loop off its tick during a bulk transfer | I expected the tick to limit a shared hop to 200 Mbit/s. With every process forced onto it, goodput was 730 Mbit/s, and 800 with the change. |

## What remains

On shared cores the `send` flood still keeps 4.4 of 6 busy, and each of the echo's twelve wake-ups may wait for one. The slowest samples of the download floods fall in their first half second,
when the server fills hundreds of socket buffers and the host's heap grows from 10 to 100 MB through five collections.
In the `bind` flood a third of all CPU was the flooding client's own, which looked at all its listeners after each event. 2459ef8 fixed that.

[The final runs](v0.3-measurements.md#t17-on-an-idle-machine-at-4354351) come close to the target on loopback, and miss it clearly behind a site's line, which I measured too late to work on.

## Unread downloads on four cores

The others' p99 of 693 ms beside `unread-download` is no regression, and mostly not the overlay's. On 4 cores of a busy VM, 6cda8e4 gave a connect 723 ms and v0.3.0 908.
The flood and the others share one server process. For 1.3 s it fills 1,000 socket buffers of 0.8 MB on 2.5 cores, mostly in the kernel's allocation of pages, while the routers are nearly idle.

| Throwaway change of the benchmark, three runs | p99 in ms |
|---|---|
| The warm connects go straight to the server, past every Holdfast process | 979, 251, 196. Cold connects through the overlay in the same runs: 978, 356, 326. |
| The server sets a send buffer of 16 KiB, alternately with no change | Connects: 439, 329, 172 against 1,438, 538, 778 |

Binds, which do not use that server, still rose from about 14 ms to between 82 and 106, on the same four cores. The benchmark is unchanged.

## A test that depended on other connections

`TestUnreadLoopbackStreamHoldsLittleKernelMemory` failed once under load. 1,800 runs beside busy loops passed, so CPU was the wrong guess.
Linux caches each destination's degree of reordering, and sizes a new send buffer by it. In a fresh namespace, plain transfers on loopback raised that of 127.0.0.1 from 3 to 36,
and with `tcp_reordering` set to 40 the test fails with 1,097,116 bytes. That this caused the one failure is an inference. The test now has an address of its own, and the same bound.
An application's socket on such a machine holds as much more, which the relay cannot prevent.
