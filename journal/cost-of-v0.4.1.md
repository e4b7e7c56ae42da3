# What the fixes of v0.4.1 cost in speed

v0.4.0 (6cda8e4) and the new code ran alternately, three times each, on an otherwise idle machine with 32 cores. The new code also has
the [host's backlog rule](host-backlog.md) and the simplified connect path, so no figure here belongs to one fix. Each `bugs/*.md` file has the costs of its own fix.

## Writes and connects (f3af4db)

`BenchmarkWrite` in `internal/controller/consensus` and `BenchmarkConnect` in `sdk`, for 2 s each. Every run is given.

| | v0.4.0 | New |
|---|---|---|
| One writer, objects a second | 399, 374, 378 | 420, 239, 399 |
| 1,000 writers, objects a second | 39,377, 37,097, 27,236 | 39,260, 15,499, 30,319 |
| Transactions of 10,000, objects a second | 277,382, 287,105, 263,232 | 254,283, 169,158, 241,009 |
| A connect, ms | 1.16, 1.12, 1.19 | 1.02, 1.18, 1.03 |
| Allocations for a connect | 144, 143, 144 | 186, 185, 185 |

In the new code's second run, the virtual processors waited 24 s for their host, against 1 to 9 s in the others.
Bulk writes are 13% slower at the median. The hash of each object is the likely cause, but it was not measured alone.

## The data center's fire at a tenth of full size (1bc9887)

`holdfast-sim run scenarios/data-center-fire.yaml --scale 0.1 --seed 41 --leak-timeout 0`. All six runs passed. None failed any of its 300,564 connects, or lost a watched stream.

| | v0.4.0 | New |
|---|---|---|
| A warm connect after the fire, median in ms | 37, 37, 37 | 36, 36, 37 |
| The slowest of those, ms | 1,320, 1,128, 1,343 | 1,136, 1,312, 1,068 |
| The longest pause of a stream whose transit router died, ms | 359, 367, 360 | 370, 361, 368 |
| CPU seconds of the whole run | 3,238, 3,000, 3,002 | 3,116, 3,067, 3,173 |

## The region's fire at a tenth of full size, with writes and connects again (86d32ffb)

`holdfast-sim run scenarios/region-fire.yaml --scale 0.1 --seed 41 --leak-timeout 0`, and then the two benchmarks. All six runs passed. This commit also has the store's second revision, signed service views, and a second `fsync` for the log's record count.

| | v0.4.0 | New |
|---|---|---|
| A warm connect after the fire, p99.9 in ms | 92, 90, 90 | 89, 89, 92 |
| A cold one | 141, 143, 128 | 128, 126, 126 |
| The slowest connect of the run's last 10 s, ms | 95, 94, 97 | 154, 155, 154 |
| The pause of a stream whose egress is reset, p99 in ms | 196, 198, 198 | 195, 168, 194 |
| CPU seconds of the whole run | 3,382, 3,011, 3,005 | 3,278, 3,165, 3,178 |
| One writer, objects a second | 431, 468, 463 | 390, 415, 415 |
| 1,000 writers | 49,075, 47,797, 50,022 | 44,496, 45,721, 46,801 |
| Transactions of 10,000 | 336,994, 328,542, 302,987 | 235,577, 277,652, 288,256 |
| A connect, ms | 1.10, 1.11, 1.10 | 1.03, 0.98, 0.94 |

At the median, single writes are 10% slower, bulk writes 15%, and the run takes 6% more CPU. The slower connect at the end, after the region has returned, was not traced.

## Writes and connects once more (68570012)

This commit also has the client's queue of dials, and a leader that decodes each proposal once more.

| | v0.4.0 | New |
|---|---|---|
| One writer, objects a second | 463, 432, 427 | 477, 341, 407 |
| 1,000 writers | 50,412, 32,837, 45,245 | 38,857, 25,570, 45,011 |
| Transactions of 10,000 | 318,376, 261,303, 317,356 | 270,996, 257,825, 268,919 |
| A connect, ms | 1.14, 1.14, 1.09 | 1.04, 0.97, 1.04 |

In the second run of each, the virtual processors waited over 10 s for their host. At the median, single writes are 6% slower, and concurrent and bulk writes 14 to 15%. No fire was compared at this commit.

## The data center's fire again (bfd51102)

`holdfast-sim run scenarios/data-center-fire.yaml --scale 0.1 --seed 42 --leak-timeout 0`. In the first pair, the virtual processors waited 2,517 s and 1,238 s for their host, against 3 to 42 s in the others.
That run of v0.4.0 was void, failed 274 connects and the check of P5, and is left out. The other five passed, failed none of their 300,647 connects, and lost no stream.

| | v0.4.0 | New |
|---|---|---|
| The minute after the fire, warm p99.9 in ms | 234, 233 | 268, 235, 239 |
| Cold | 300, 295 | 358, 282, 660 |
| The same from 3 s after the fire, warm | 120, 120 | 251, 226, 236 |
| With one controller left, warm | 120, 119 | 246, 165, 236 |
| After the return, warm | 118, 119 | 145, 129, 141 |
| The whole run, warm p99 | 117, 117 | 116, 117, 119 |
| Slowest refusal of a write without quorum, ms | 505, 489 | 660, 679, 658 |
| CPU seconds of the whole run | 3,050, 2,977 | 3,623, 3,280, 3,150 |

The p99 is unchanged, but while the region is down, over 0.1% of the warm connects now take about 110 ms longer. Which fix causes it was not traced.

## One node at a time (bbff6004)

`holdfast-sim bench` with `forward --window 64 --duration 2s`, also with `--cpus 8`; `overload --node ROLE --peers 8 --factor 0 --duration 3s --rate RATE`; and `login` and `dial` with `--rate RATE --duration 4s --roofline=false`.
The virtual processors waited 11 to 43 s for their host in each run of 2 minutes, and 113 s in the second of v0.4.0.

| | v0.4.0 | New |
|---|---|---|
| Thousands of frames a second, one core | 483, 386, 484 | 436, 368, 339 |
| Eight cores | 2,550, 2,372, 2,793 | 2,426, 2,550, 2,696 |
| CPU for a connect at 16,000 a second, µs: transit router | 34.6, 34.8, 34.0 | 51.9, 47.8, 50.7 |
| Egress | 37.3, 39.4, 39.4 | 57.2, 54.4, 56.3 |
| Ingress | 59.0, 57.8, 59.9 | 60.3, 61.1, 61.1 |
| `host` at 4,000 a second | 233, 245, 236 | 229, 225, 219 |
| Its failed connects | 27, 86, 151 | 0, 0, 0 |
| `host` with a handshake at 1,500 a second | 645, 749, 742 | 634, 643, 641 |
| Its failed connects | 0, 499, 612 | 0, 0, 0 |
| Failed logins at 32,000 a second | 4,370, 951, 0 | 3,707, 100, 0 |
| p99 at 300,000 circuits a second, ms | 105, 96, 111 | 446, 71, 85 |
| The controller's peak memory there, GB | 1.46, 1.50, 1.50 | 1.68, 1.47, 1.50 |

A connect costs a transit router and an egress about 45% more. The cause was not profiled. The simplified connect path, which shares writes only in a process that is short of CPU, is a candidate.

## Beside other overlays

[The comparison](../docs/comparison.md) has the second of two measurements. The first ran beside the whole test suite, where every system was slower. Its median UDP round trip was 165 ms through `proxy` and 108 ms through `tunnel`,
and two other systems had one run of over 300 ms. No later run gave over 1.5 ms.
