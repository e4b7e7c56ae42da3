# A smaller endpoint

## Problem

[Switching mechanisms off](connect-path-size.md) had found 300 lines of the connect path. The next guess was that a redesign of the endpoint, the SDK and the
device would find 1,500 more, in layers that only forward, state that is stored twice, and containers of our own.

**It found 538, so the aim is missed.** The counts of timers and detectors hardly moved: one duration and one kind of pacer are gone, and three retries share their code.

## Removed

Lines are those of non-test Go files.

| Commit | What | What does its job | Lines |
|---|---|---|---|
| 1dde49c | `device.Client` and its options, between `sdk.Client` and the machine. A dialer that existed to pause between TCP and TLS. The packet listener's own deadlines. Two counts of closed streams. | `sdk.Client` is the shell. `transport.StartTLS`. One `monitor` for both kinds of blocking call. One count in the `Endpoint`. | -151 |
| 8f43b1d | An interface of ten predicates that a snapshot implemented. A queue of changed listeners. Three copies of the retry after a refused token. Parsed copies of a login's grants. A datagram in a flow's open, which no caller could ask for. | One idle machine. Each listener's timer. `tokenRetry`. Parsing on demand. | -170 |
| 026684e | The host's table of slots | `ordered.Map` | -89 |
| 5c855d9 | Two probe budgets, at a stream and at the ingress. The linked blocks of `fifo.Queue`. | `liveness.Credit`. A slice. | -70 |
| b03b69a | A type that forwarded a router's events to its hosted services | `hosting.Host` queues them | -64 |
| 0d8409b | | A blocking call of the SDK again passes its result by value. 1dde49c had added an allocation. | 0 |
| 7e5c64f | | The second fault below | +6 |

## Price

`BenchmarkBusyHost` with 320,000 streams and 2,400 connects a second, on 4 processors of a busy machine. Three alternating runs: the median, and the worst in parentheses.

| | Slots and linked blocks (8f43b1d) | `ordered.Map` and slices (5c855d9) |
|---|---|---|
| Live bytes for each stream and caller | 865 | **923** |
| CPU of a collection, ms | 217 (282) | 232 (304) |
| CPU for each connect, µs | 499 (632) | 523 (601) |
| Longest hold of the lock, ms | 0.8 (1.1) | 0.6 (7.6) |

The memory is a real price: `ordered.Map` also keeps its keys in a slice. The differences in CPU are within the spread of the runs. The hold of 7.6 ms was not traced.
The table of slots had been built because [a Go map makes the collector miss the cache](busy-host.md). `ordered.Map` has its values in about the order of insertion too, and was never compared then.

From 8fe7385 to 5c855d9, the package's other benchmarks allocate as often as before: 712 times for a first connect, 89 for a later one, and 475 in `BenchmarkThroughput`.
A later connect allocates 12.4 KB where it did 12.2, and takes 17.1 to 19.3 µs where it took 16.1 to 21.3.

## Faults found by reading

| Fault | Test |
|---|---|
| A flow that had waited for its turn reached a closed packet listener, which confirmed it. Nobody read or closed it, so the listener stayed bound until the client left. | `TestClosedPacketQueueRefusesFlow` |
| A stream cached one cipher for both directions. After 2^20 segments the data is an epoch ahead of its acknowledgments, so each change of direction derived a key again. | `TestDirectionsInDifferentEpochsKeepTheirCiphers` |

## Tried and undone

One callback for a listener's close and for its end. The simulation's check for leaked terminators counts the listeners that still drain, and 20 of 121 seeds failed.

## Considered, and not built

The lines and prices are estimates, except where another entry has measured them.

| Option | Lines | Why not |
|---|---|---|
| No snapshots: every stream keeps its machine | 200 | [1,385 bytes for each idle stream, not 890](busy-host.md) |
| A snapshot made of the machine's own substructures, with no conversion | 50 | Padding adds 24 bytes, and a size class, to each stream |
| No deferred acknowledgments | 100 | More frames for each short request |
| `sdk.Conn` embeds the internal one, and `Route`, `Login` and `Stats` are aliases | 90 | The SDK's reference would lose those methods and fields |
| A goroutine for each flow of a packet listener | 20 | A hand-over for each datagram |
| Audits choose their route by `Routes.RecordFailure` | 12 | A late audit would move streams, which answers lateness with load |
| No view in a login | 30 | One more round trip and controller request for each start |

The rest of these packages is mostly behaviour that a test or a measured fault requires. The choice of routers (800 lines) and `Attachment` were not redesigned.
They are the largest candidates left, but their rules come from runs at scale, which a rewrite would have to repeat.

## Second pass

The endpoint without its device went from 5,943 lines to 5,458, and the driver gained 40 for [admission](host-admission.md). **The aim of 600 is missed.**

| Removed | What does its job |
|---|---|
| The layer of `endpoint.Stream` around `stream.Machine`, which repeated each of the application's calls, and kept the timer and the outcome | The machine has them. An idle one points to a shared, constant activity, so predicates need no second object. |
| Held opens with their own memory limits and steps, beside queued streams | One pending open, in the scheduler's queue |
| Pooled condition variables, deadlines on the driver's clock, and `Accept`'s own wait | One `waitUntil`, on a channel and Go's timers |
| Length prefixes in a caller's texts, a type for lists of ranges, the audit's buffer pool, and an association's own steps | A separator, one function, the heap, and `visitStreams` |

### Without snapshots

780d741 also removed the snapshots, the callers' joined texts and the prefix of stream numbers, and 4c1de3d restored all three, for 228 lines. `BenchmarkBusyHost` with 320,000 streams on 6 busy cores:

| | With them (d27e80f) | Without (ffc806e) |
|---|---|---|
| Live heap, MB | 295 | 449 |
| CPU of a collection, ms | 484 and 468 | 822, and 979 at 0c2be4f |
| Bytes of an idle end | 419 | 835 |

I had trusted the [earlier finding](busy-host.md) that a snapshot saves bytes and no time. With 80,000 streams on two cores a collection took 109 and 122 ms of CPU with all three, and 227 twice with none.
Dropping just the callers' attributes and their ranges from the latter gave 144 and 165, so most of the time was for objects, and the rest for size. The hottest host's collections are in the tail of connects, so the lines lost.
