# Write throughput

**Problem.** Single writes should be level with etcd, and bulk writes flat up to 3 million identities. The first profile of five members at saturation had
`Store.Apply` at 22% of all processor time, and garbage collection at 15%. Figures are from a shared machine (load average 20 to 100) unless stated.

| Change, by itself | Before | After |
|---|---|---|
| Create single identities in place between two publications (`PutIdentityInBatchesOf32`, 3 runs) | 24, 32, 30 µs; 17.0 kB | 22, 21, 19 µs; 8.8 kB |
| Decode and validate a snapshot on a second goroutine (`ReadSnapshot`, 300,000; both sides with the rejected name builder) | 0.94, 1.35, 1.33 s | 0.91, 1.01, 1.15 s |
| Direct-mapped cache in place of `unique.Make` (bulk load of 3 million, one run) | 81,400/s; `acquire` 6.2 s of 25 s; RSS 1.83 GB | 83,300/s; 4.9 s; 1.59 GB |
| Rejected: a `strings.Builder` for each page's names (`Put50000`) | 259, 304, 337 ms; 97 MB allocated | 248, 337, 336 ms; 66 MB, and 8 more live bytes for each identity |

The gain of the cache in rate and RSS is within the spread between runs: an earlier run without it gave 74,200/s and 1.60 GB.

Saturated (40,000 offered, scale 0.2), in answers a second and processor time for each answer, three alternating runs:

| Setup | Answers | µs |
|---|---|---|
| Start, one connection | 9,138, 12,109, 8,939 | 469, 459, 472 |
| Store changes, 8 connections to any member | 23,299, 14,677, 11,281 | 282, 364, 420 |
| Store changes, 8 connections to the leader (chosen) | 18,752, 14,190, 12,663 | 278, 299, 315 |
| etcd | 20,270, 17,384, 16,292 | 248, 263, 268 |

**What remains.** At 21,000 writes a second a follower spends 23 µs on a write, and the member that serves the API 170 µs, mostly in `net/http`'s HTTP/2 server,
Connect and their garbage. A streaming or batching procedure would remove most of that. It was not built: only a client with thousands of concurrent single writes would gain, and such
a client can use one transaction.

## The tail of single writes

The first open-loop result was 6,672 a second against etcd's 7,276, with p50 far below the limit. A trace of every slow write, fsync, apply, snapshot and collection
(10,000 a second for 10 s) put all slow writes inside two snapshots. The five members started each within 170 ms of one another, took 340 to 490 ms, and collected garbage two or three times meanwhile.

Each row adds one change to the row above. `holdfast-sim bench write --rate R --duration D` with tracing and profiling, variants alternating, other work confined to four other processors:

| Change | p99 in ms, three runs | CPU µs per write |
|---|---|---|
| 13,000 a second for 12 s: start | 138, 85, 126 | 515 to 522 |
| Encode identities through one reused message (87 MB of garbage per snapshot down to 2.6 MB) | 66, 52, 54 | 516 to 523 |
| Start each snapshot at a random 1 to 2 times the threshold, which also makes them a third rarer | 57, 39, 34 | 513 to 523 |
| 17,000 a second for 12 s: the row above | 52, 75, 58 | 399 to 404 |
| Request table in chunks, and one copy of the store's root per write, not two (measured together) | 50, 47, 36 | 396 to 403 |
| 17,000 a second for 20 s: the row above | 70, 71, 60 | 391 to 397 |
| No pointer in the request table's records | 62, 51, 50 | 392 to 395 |
| ReadIndex rounds 5 ms apart while 32 writes are in flight | 55, 44, 42 | 348 to 358 |

The chunks came from the trace too: all appliers stalled for 30 to 50 ms at one index, which fits the copying of one growing slice. The random threshold costs memory: up to twice as many entries are kept.

Spacing the rounds was first rejected (aa6e879): in the 12 s runs at 17,000 it gave 52, 49 and 43 ms against 50, 47 and 36. The longer runs reversed that, and the saving of processor time was the same in every run.
It can delay a linearizable read by 5 ms, or until the next tick if nothing else happens. The condition of 32 writes keeps a few closed-loop writers from waiting for one another; other values were not compared.

Not built: keeping only a short tail of the Raft log in memory, which would shorten each collection. A follower that is a second behind at full rate would need a snapshot message,
and could be behind the tail again when it has caught up.

## One large transaction

`holdfast apply` of 306,000 objects ended in `OUTCOME_UNKNOWN` when five controllers shared two processors. The trace showed why. Applying took over 3 s, so the origin sent the write again.
The leader then copied it twice for each of four peers on its consensus loop, in the middle of the applier's garbage collection, and stalled for up to 2.8 s.

Six applies each, with `holdfast dev` and the command on two pinned processors:

| | `OUTCOME_UNKNOWN` | Elections | Longest pause of a loop |
|---|---|---|---|
| Start | 4 | 2 | 1.3 s |
| Send again only once the local log is applied | 0 | 0 | 0.46 s |
| Also encode the log lane's messages on a goroutine for each peer | 0 | 0 | under 0.4 s |

On two processors that other builds also used, at the lowest priority, one of three applies still ended that way. The origin still copies the command once on its loop.

## Wrong guesses

- I expected records without pointers to cut the collector's time. Its total stayed at 12.3 to 12.8 s per run, so the lower p99 of that row has no confirmed cause.
- The last transaction of a 3-million load ran at 52,000/s against 74,000 overall, so I suspected growth. The times of all 60 transactions are flat: the first ten average 596 ms and
  the last ten 643 ms, with single ones up to 911 ms. `bulk_final_objects_per_second` is one sample.
- Dropping the view cache at a service or policy edit looked expensive. The first 1,000 views after an edit cost 32 to 47 ms of one processor in total, so the cache stays as it is.

Reading a snapshot of 3 million identities was not measured again. Its remaining cost is cache misses in `attributeSets.acquire`, which only a format with a table of sets would remove.
