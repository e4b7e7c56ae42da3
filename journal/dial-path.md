# The cost of a dial and of a login

## Problem

The target is 250,000 dials a second on 8 cores, and 55% of a bare TLS server. The first version reached 168,000.
The first round of changes reached 206,000 and [the second](#second-round) 495,000: see [the figures](../docs/performance.md).

Runs are `holdfast-sim bench` on idle 32-core AMD EPYC VMs. One commit's rate varied by a quarter between runs, so the smaller changes are
given as shares of the controller's CPU profile. Those marked "shared" come from single profiles on a heavily loaded machine.

## Profile at 236,000 dials/s (33 µs each)

| Part | Share |
|---|---|
| Decision: authorize 15%, route 11%, seal 5%, record 2% | 34% |
| Writing replies, mostly the system call | 24% |
| Reading requests, mostly the system call | 19% |
| Decoding | 4% |
| Revocation sweeps at 20 deletions a second | 3% |
| Reading `CLOCK_BOOTTIME`, which is a real system call | 3% |

The decision has no hot spot. Its samples fall on the first load from each of several dozen objects, so it is bound by memory latency.
Socket costs fall as batches grow, which is why goodput under overload exceeds the rate that keeps p99 under 50 ms.

## First round

| Change | Gain by itself |
|---|---|
| Cheap requests on the reader's goroutine (d2c606c) | 168,000 to 235,000/s, measured together with the next two. See [overload-control.md](overload-control.md). |
| Session tokens without the JWT library's encoder (e75f332) | 35 to 7 allocations a token. The time was within noise. |
| Longer pause between sweeps (0bc1928) | 6.3% to 4.9% of the profile, shared. |
| Services by hash (e69b045) | 3.0% to 0.8%, shared. |
| Host policy cached until access may shrink, and a flat service table (e69b045) | Routing fell from 10.9% to 9.3%, medians of three. The rate did not measurably change. |
| Pooled reply buffers, and fewer sweep goroutines (5b8dc28) | None shown: 183,000 to 240,000/s afterwards, on a VM whose roofline was also about 8% lower. |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on Go's heap, not committed | Offered 290,000/s, it answered 241,000 to 267,000 instead of 221,000 to 248,000. Not kept then, because it had to guess where the runtime's heap is. |

## Second round

A chain of dependent loads on this VM took 180 ns a load over 4 MiB, and 390 to 450 ns over 512 MiB (230 to 320 ns on huge pages). So only the
L2 cache helps, and each pointer that a dial follows costs 1 to 3% of its time.

CPU per dial at a fixed rate turned out to be useless for comparing versions: above 150,000/s the controller spends whatever time it saves on
smaller batches. It was 38.8 µs before the first six changes below and 38.9 µs after. The table therefore gives the time of the functions that
each change touches, in µs per dial, from one profile before and one after on a shared VM. All are in 25731d8.

| Change | Before | After | Profiles at |
|---|---|---|---|
| A flat `Audience` for each service and router, tried before the policy index | 2.84 | 0.67 | 200,000/s |
| Sweeps that do not check each new circuit again ([circuit-records.md](circuit-records.md)). Part of this is also in the row above. | 1.45 | 0.39 | |
| Decoding a dial without allocation | 1.25 | 0.39 | |
| Replies written by the reader: starting the writer and growing its stack | 0.84 | 0.13 | |
| HMAC on the stack instead of a pooled state for each egress | 0.93 | 0.51 | |
| Routing with fewer pointers: cached ingress, inline uplinks and orders | 3.5 | 3.3 | |
| Huge pages for the heap: the whole decision | 11.4 | 9.8 | |
| Reading 32 KiB from the socket beneath TLS: `read` and `write` | 6.2 | 4.6 | 411,000 and 521,000/s |
| A flat session table under a sequence lock, instead of 256 locked maps | 0.80 | 0.36 | |
| One reading of the boot clock for the dials of one socket read | 0.54 | 0.19 | |
| Limits cached by version instead of looked up by name | 0.28 | 0.01 | [Since removed](connect-path-size.md) |

A search gave 411,000/s after the first seven rows, and 521,000/s after all. The last four rows compare different rates, so the ones for
system calls and the clock include the effect of larger batches.

Wrong guesses and failures:

- I expected writing from the reader to save about 2.5 µs of scheduling. Scheduling time did not fall: it moved from the writer's exit to the
  reader's wait. The gain came later, when the reader could also choose the size of a batch.
- `crypto/tls` sizes its input buffer by the largest record so far, so a busy connection was read, and answered, a few dials at a time. I had
  counted all of the system calls as unavoidable.
- I expected half of the routing time from flattening it, and got almost nothing measurable.
- The faster dial made overload worse until shedding changed too (6edc5ea). See [overload-control.md](overload-control.md).

Huge pages no longer need a guess: `internal/hugepage` finds the mapping around a heap object in `/proc/self/maps`. They raised resident
memory from 0.90 to 0.97 GB in those two runs. Not tried: an event loop in place of a goroutine for each connection, and software prefetching.

### The generator was a limit too

Its own collections gave it a p99 lag of 13 ms at 200,000/s, a quarter of the latency limit. Postponing them cut that to 1.4 ms, but it then
touched gigabytes of new memory, and the lag was sometimes 80 to 550 ms.
It now touches that memory before a measurement (26df1a8).

The old generator also understated the roofline, at 495,000 to 567,000/s. With a steadier one it reached 768,000 to 877,000/s on the shared VM,
and 577,000 to 618,000/s on the VM of the reported figures, where I did not find what limits it. The roofline server has huge pages too, but
keeps its plain TLS loop. With the controller's socket layer instead (not committed), two searches on the shared VM gave 810,000 and 674,000/s
against the controller's 471,000 and 391,000, which is 58% both times. The generator's lag was 10 to 12 ms there, so that share may be too high.

## Against v0.1.0

Both controllers were driven by the generator of 26df1a8, alternately, on one VM. In the first round its host was overloaded.

| `--duration 5s` | v0.1.0 | 26df1a8 |
|---|---|---|
| Dials/s | 105,237, 182,887, 260,244 | 220,310, 495,508, 495,163 |
| µs per dial | 62.8, 39.7, 30.3 | 30.0, 16.0, 16.0 |
| Logins/s | 38,552, 39,795, 44,651 | 41,820, 44,928, 46,367 |
| µs per login | 180.9, 181.5, 165.8 | 170.5, 159.9, 160.9 |

The ranges for logins overlap, so they show no more than that logins did not get slower. An earlier set of three, against 6edc5ea, gave
168,000 to 228,000 against 410,000 to 463,000 dials/s, and 36,600 to 48,400 against 38,600 to 46,900 logins/s.

## The cost of audit, metrics, blocks and OIDC

v0.1.0 already has all four, so the comparison above says nothing about them. I built 26df1a8 twice instead: once with `audit_file` set, and
once with `auditDecision`, `metricsShard.observe`, `Blocks.Contains` and `CheckStaffLogin` removed. The runs alternated, at scale 0.2 and below saturation.

| µs per operation | With | Without |
|---|---|---|
| Login, at 30,000/s | 194.3, 198.3, 189.5 | 190.8, 190.6, 187.0 |
| Dial, at 150,000/s | 34.9, 34.6, 33.3 | 33.5, 35.4, 33.0 |

A login costs about 2% more in each pair, and that includes writing its audit line. For dials the difference is within the noise.
No identity in these runs is blocked or is staff, so the verification of an ID token is not included.

## MAC tickets against signed tickets

Commit 21febd4 signs tickets with Ed25519, and the next commit removes that. To leave the router unchanged it derives the signing key from the
same shared secret, so it has the cost of signatures and not their benefit, which is that any router could verify a ticket.
Sealing and verifying one ticket took 0.54 to 0.73 µs with the MAC and 82 to 103 µs with signatures (`BenchmarkSealAndVerifyTicket`, shared).
A controller with signed tickets reached 63,000, 83,000 and 84,000 dials/s (`--duration 3s`), against 235,000 and 236,000 with MACs a few
commits later. MACs stay: only the egress verifies a ticket.

## Logins through routers against HTTPS

Through routers, 42,000 to 45,000 logins/s at 167 to 180 µs each. Over HTTPS, where each device of a storm needs its own mutual TLS handshake,
3,800 to 7,700/s at 935 to 1,150 µs each (scale 0.05, `--duration 3s`). Devices therefore log in through their router.

## Scale 10

Before the second round, one controller that was offered the load of both survivors answered 76,000 to 119,000 dials/s. `--survivors 2` now gives
it its half. It also sends one dial with an unseen token for each login at the other survivor, since half of the load would otherwise hide that cost.

The first such run passed with no change specific to this scale. Of its profile, 7% was logins, 5% verifying unseen tokens, 5% sweeps, 8% writes
by goroutines other than the reader (mostly Status), and 3% the leader's listing of all terminators to find unrecorded ones.
I had suspected the sweeps most. A filter of identities for each ingress would save at most those 5%, and was not built.

The tail is the weak point: p99 was 26, 29, 32 and 119 ms in four runs of 10 s. One run of 40 s on the shared VM had 113 ms.
`GODEBUG=gctrace=1` showed one collection of 495 ms at about that time, which is 1.2% of the run, so the collector is the likely cause. I did not
confirm it. Keeping circuit records outside the Go heap would not shorten marking, since they hold no pointers. The next step would be a profile of
what the collector scans, with the identities' attribute sets as my guess.

Much of that tail was the burst of 10,000 status messages instead. With them [spread out](congestion-collapse.md), p99 in alternating runs of 10 s
fell from 66, 39 and 27 ms to 8, 16 and 11 ms. No run of 40 s was repeated.

## Dials behind repairs

One ordered queue per router first held dials, reroutes, takeovers and releases. In the full-scale scenario a transit router's death sent half
a million reroutes to one survivor, and dials waited about a second behind them. Since a2a5179 the other messages pass through the dial queue
into a second ordered queue, and reroutes and takeovers use at most half of the workers.
