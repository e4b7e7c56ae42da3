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

On an idle machine the open-loop result is 6,672 a second against etcd's 7,276 (`bench/peers/README.md`), a miss by 8%. Runs of 10 s fail on p99 of 50 to 250 ms
with p50 near 15 ms. Snapshots, which all five members write at about the same index to one disk, and garbage collection are the suspects. Neither is confirmed.

## Wrong guesses

- The last transaction of a 3-million load ran at 52,000/s against 74,000 overall, so I suspected growth. The times of all 60 transactions are flat: the first ten average 596 ms and
  the last ten 643 ms, with single ones up to 911 ms. `bulk_final_objects_per_second` is one sample.
- Dropping the view cache at a service or policy edit looked expensive. The first 1,000 views after an edit cost 32 to 47 ms of one processor in total, so the cache stays as it is.

Reading a snapshot of 3 million identities was not measured again. Its remaining cost is cache misses in `attributeSets.acquire`, which only a format with a table of sets would remove.
