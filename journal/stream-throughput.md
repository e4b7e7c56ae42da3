# Throughput of one stream

## Problem

One stream through ingress, transit and egress must reach half the rate of three `io.Copy` relays over TLS.

`GOMAXPROCS=8 go test -run '^$' -bench Throughput -benchtime 3x -count 5 ./sdk` alternates the two in one process, 512 MiB at a time, and checks a CRC.
The machine was a 32-core AMD EPYC VM under other load (load average 138 to 185), so the rates are low and noisy. CPU time is steadier.

| Run | Overlay MB/s | Relays MB/s | Ratio | Overlay CPU s/GB | Relays CPU s/GB |
|---|---|---|---|---|---|
| 1 | 302 | 365 | 0.83 | 9.7 | 7.1 |
| 2 | 369 | 417 | 0.88 | 9.8 | 7.5 |
| 3 | 533 | 458 | 1.16 | 9.8 | 7.5 |
| 4 | 523 | 423 | 1.24 | 10.0 | 7.6 |
| 5 | 408 | 436 | 0.94 | 9.8 | 7.3 |

The worst ratio seen was 0.57, with the profiler on and `GOMAXPROCS=32` at a similar load. The overlay spends a third more CPU than the relays and can still be faster,
because a router decrypts and encrypts on separate goroutines and a relay does both on one.

On eight otherwise idle processors (`taskset -c 0-7`, `-count 3`, commit 3a21b2c, no steal time):

| Run | Overlay MB/s | Relays MB/s | Ratio | Overlay CPU s/GB | Relays CPU s/GB |
|---|---|---|---|---|---|
| 1 | 745 | 537 | 1.39 | 8.9 | 7.1 |
| 2 | 741 | 526 | 1.41 | 9.1 | 7.4 |
| 3 | 881 | 624 | 1.41 | 7.6 | 5.9 |

## Where the time goes

The profile of both chains together: system calls 39%, AES-GCM 28%, `memmove` 11%. Each end copies a byte twice: into the
retransmission or receive ring, and into the frame queue or the caller's buffer. Rings come from pools, segments are 64 KiB, and
the sender asks for an acknowledgment every quarter window or 256 KiB.

## Tried and not kept

`crypto/tls` makes one socket write for each 16 KiB record. A wrapper under TLS joined up to 256 KiB of records into one write. Alternating runs, load average about 35:

| | MB/s | CPU s/GB |
|---|---|---|
| One write for each record | 395, 413, 604 | 10.8, 10.8, 11.2 |
| Joined | 396, 576, 560 | 9.0, 8.4, 9.6 |

It saves 14 to 22% of CPU, but the rates overlap, and it adds a lock and a layer to every connection. It is worth reconsidering if routers become CPU-bound on bulk traffic.
