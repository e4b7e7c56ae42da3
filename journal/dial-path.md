# The cost of a dial and of a login

## Problem

The target is 250,000 dials a second on 8 cores, and 55% of a bare TLS server. The first version reached 168,000.
The target is still missed: see [the figures](../docs/benchmarks.md#figures).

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

## Changes

| Change | Gain by itself |
|---|---|
| Cheap requests on the reader's goroutine (d2c606c) | 168,000 to 235,000/s, measured together with the next two. See [overload-control.md](overload-control.md). |
| Session tokens without the JWT library's encoder (e75f332) | 35 to 7 allocations a token. The time was within noise. |
| Longer pause between sweeps (0bc1928) | 6.3% to 4.9% of the profile, shared. |
| Services by hash (e69b045) | 3.0% to 0.8%, shared. |
| Host policy cached until access may shrink, and a flat service table (e69b045) | Routing fell from 10.9% to 9.3%, medians of three. The rate did not measurably change. |
| Pooled reply buffers, and fewer sweep goroutines (5b8dc28) | None shown: 183,000 to 240,000/s afterwards, on a VM whose roofline was also about 8% lower. |
| `MADV_HUGEPAGE` and `MADV_COLLAPSE` on Go's heap, not committed | Offered 290,000/s, it answered 241,000 to 267,000 instead of 221,000 to 248,000. Not kept, because it has to guess where the runtime's heap is. |

Not tried: writing replies from the reader's goroutine, decoding without allocation, and reading the boot clock through the vDSO.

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

Offered 150,000 dials/s and 6,670 logins/s, one controller answered 76,000 to 119,000 dials/s and shed the rest. I took no profile. The
suspects are the sweeps, which rescan 20 million records on four cores for the benchmark's 20 deletions a second, the smaller batches of
10,000 connections, and the logins' one core. A filter of identities for each ingress would let a sweep skip most tables.

## Dials behind repairs

One ordered queue per router first held dials, reroutes, takeovers and releases. In the full-scale scenario a transit router's death sent half
a million reroutes to one survivor, and dials waited about a second behind them. Since a2a5179 the other messages pass through the dial queue
into a second ordered queue, and reroutes and takeovers use at most half of the workers.
