# What a connect costs a host

The aims were half of v0.3.0's CPU for a connect, 1.3 times less with a handshake, and five times one core's rate on eight with no pause over 50 ms.
**The first two and the pause are missed.** Everything here ran on 6 cores of a 32-core VM with a load average of 30 to 55.

## One core

`holdfast-sim bench overload --node host --peers 2 --factor 0 --duration 5s`, three alternating runs with new seeds. The host's µs for a connect, the median and the worst:

| | v0.3.0 | Before 3bde7a4 | c4205d1 |
|---|---|---|---|
| `--rate 2500` | 308 (330) | 296 (303) | 302 (307) |
| `--rate 800 --handshakes` | 924 (988) | 993 (1,025) | 985 (1,003) |

An earlier set gave 291, 271 and 264 µs, and 780, 823 and 811 with a handshake, the last column at ffc806e. **So no gain shows beyond the noise.** `perf` on the real process:

| Share of the CPU, without a handshake | 780d741 | 9cfbdbe |
|---|---|---|
| System calls on the server's socket: connect 15, shutdown 8, write 6, socket, close, options, poller and read 12 | about 42% | about 43% |
| The routers' connections: system calls and TLS | 9% | 8% |
| The endpoint's handling of frames | 9% | 11% |
| Allocation and collection | 8% | 9% |
| Copying stacks as they grow | 6.5% | 1.7% |
| Go's monitor thread | 3% | 6% |

The server's TCP connection alone is 42%, so half is out of reach while each stream has one. With a handshake the two Ed25519 checks are 17%, P-256 9%, the token's JSON 4% and HKDF 4%.

9cfbdbe removed what could go without a new mechanism. A short connection has two goroutines in place of five, because those that only wait for a reset start after 100 ms.
And a new goroutine grows its stack once, while it is empty.

| Not built | Estimated gain | Why not |
|---|---|---|
| A cache of verified tokens | 13% with a handshake | The benchmark dials 50 services of one host for each login, so it would gain there and hardly anywhere else |
| Raw system calls in place of package `net` | 12% | About 150 lines for each system. Part of it is the monitor thread, which long calls on loopback provoke. |
| The third packet of TCP's handshake travels with the early data | 3% | It delays a server that speaks first, unless the relay learns whether there is early data |
| The faster Ed25519 library | 5% with a handshake | [It was removed for simplicity](node-capacity.md) |

## Six cores

`BenchmarkBusyHost -busy.length 8s -busy.rates "2000/1 10000 2000/1 10000 2000/1 10000"` at c4205d1, with 320,000 streams and a handshake for each connect. The median and the worst of the three phases:

| | 1 processor, 2,000 offered | 6 processors, 10,000 offered |
|---|---|---|
| Connects a second | 1,527 (1,420) | 8,729 (8,245) |
| CPU for each, µs | 659 (707) | 577 (597) |
| Lock held | 24% | 69% |
| Longest hold, ms | 2.4 (23) | 17 (29) |
| Slowest echo, ms | 155 (171) | 129 (144) |

That is 5.7 times on 6 cores, and 4.9 for the worst phase over the best. One processor pays a larger share for each phase's forced collection, so equal CPU for a connect would give 5.0.
Eight cores were not measured. No hold reaches 50 ms, but echoes do. A collection takes 140 to 220 ms on the six, and I did not trace the slowest echoes to it.

Work under the lock is about a fifth of the CPU, which bounds the gain near six or seven. It is mostly cache misses: map lookups are the largest item, at about an eighth.
Nothing large is left to move out of the lock, and sharding would split the routers' connections, the associations and the budget, so it was not built.
