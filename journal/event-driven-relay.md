# A relay without goroutines

**Problem.** `host`, `proxy` and `tunnel` held three goroutines for each connection: two copiers and a monitor. 10,000 connections took 740 MiB in all processes, most of it stacks.
Each message also woke a copier, so an echo cost an endpoint two and a half times the context switches of a router.

The machine was shared and its speed varied twofold. Context switches and memory are reliable here; times are from alternating runs.
The work is that of `peers overlays` on four cores. "Switches" is the mean over an echo and a connect at 500 a second.

## Goroutines only for input

| Option | Verdict |
|---|---|
| One event loop with non-blocking state machines for both directions | It would replace the blocking code that keeps the guarantees about resets and delivery, and Windows would need that code anyway |
| A goroutine that waits for a moment, and then parks its connection | Two mechanisms, and 10,000 busy flows would hold thousands of goroutines and timers |
| The same blocking code, on a goroutine that ends when its input does | Chosen. Where a connection cannot be watched, the read simply blocks |

The monitor became a timer. Go's poller has no callback, so sockets are also in an epoll set that the runtime polls as one file. That costs one system call for each connection and one for each wake-up.
Memory fell from 740 to 350 MiB. Switches stayed at 16, and the UDP rates did not improve: a new goroutine wakes a processor just as a channel does.

## No goroutine for a small message

A reader now first tries a write that cannot block, on the goroutine that found the input. `transport.Batch` carries such tasks, so that they run before the next read and outside the endpoint's lock, and their frames share a write.
Bulk data still gets a goroutine, since decryption and the socket's write would otherwise share one core.

| At the host | Before | After |
|---|---|---|
| Switches | 16.6 | 11.1 |
| Switches for a UDP echo on one flow | 1.05 to 1.38 | 0.4 to 0.6 |
| CPU for that echo, as a multiple of the echo server's | 3.0 to 3.4 | 2.1 |
| Peak RSS when 10,000 connections close at once, MiB | 277 | 157 |

`proxy` also receives up to 32 datagrams in one call. **Cost:** the reader of a router's connection spends up to 32 tasks before its next read, and each write path has a second form.

## Smaller changes

| Change | Gain |
|---|---|
| A stream's buffer has 8 KiB until it fills, a read with no data holds none, and a proxied connection has one context | 350 to about 325 MiB |
| A stream among over 1,024 that wait for a deferred acknowledgment drops its cipher | 7 MiB of live heap at each end, and about 6 MiB of RSS in all. A process that busy expands one more key for each short connection |
| A datagram that carries an acknowledgment asks for none | Two frames for an echo on a quiet flow, in place of three. Host CPU across 10,000 flows: 85 and 97 µs to 72 and 77 |
| The tunnel reports acknowledged output as idle | An idle `tunnel` with 13,000 streams: 0.37 to 0.18 cores, in one run each. The stack has no call for its send queue, so every connection had been checked every 2 s |
| A keepalive each minute, and not each 10 s, to a program of the tunnel's own machine | 0.18 to 0.065 cores. The rest answers the test client's own keepalives. A server that ignores EOF learns of such a program's exit up to 50 s later |

## Why both routers carried a download

Nothing was sent twice. The client's ingress was also an egress, so the first route had one router, and the second went on to the other egress.
The host answers the copy of the open that it reads first. Two goroutines read the two copies, and the later one often ran first. The stream then crossed both routers for good, for 30% more CPU.
Now the route of one router wins if its copy is at most 2 ms behind. Sending no second copy would have cost a dial a timeout whenever the host's line to that router is dead.

A stream that moves after a stall still never returns to the shorter route. On the loaded machine, 8 of 11 downloads had crossed both routers for a part of the time or all of it, and 2 of 6 afterwards, each for a part.
A return needs a probe that compares both routes under load, and was not built.

## What did not help

- **Reads of 256 KiB** (commit "Size a stream's buffer by its traffic, and give a proxied connection one context"). Host CPU was 3.4 and 3.5 ms for each MB, against 3.3 and 2.9. A write that long also looks stalled at 128 KB/s.
- **Segments of 32,000 bytes on loopback:** 5 to 22% less CPU at the ends. But a waiting stream would then hold over 1 MB in its application's socket, which [the limit](transport-window.md) exists to prevent, and a connection cannot change its size later.
- **No coalescing for datagrams:** -33, -16, +5, +26 and -1% in five pairs.

## What remains

A download's profile at each end is AES-GCM 22 to 25% (twice for each byte), copies in user space 10 to 12%, the kernel's copies 5%, and waking threads 19 to 24%. The relay's own code is under 2%.
The next steps are in the transport: no second encryption, and fewer wake-ups than one for each 36 KB.

A connect through `proxy` is system calls and wake-ups, among them two loopback handshakes that a tunnel of packets does not have. Sending a client's first bytes with the open would save a round trip, but a dial could then no longer try another host.

Across 10,000 flows the profile is flat and mostly cache misses. An echo still expands a key at each end, because an idle flow holds none.

## Beside the peers

Medians of three runs, at a load average of 100 to 190 on 32 cores. Other work shared the four cores, so only the memory is a result.

| Relayed | Mbit/s | CPU s/GB | Connect, ms | RSS, MiB | UDP echoes a second: one flow; 10,000 |
|---|---|---|---|---|---|
| `proxy` and `host` | 1,737 | 11.3 | 2.80 | 338 | 14,897; 10,748 |
| Nebula | 274 | 43.5 | 1.30 | 76 | 18,744; 16,001 |
| wireguard-go | 1,364 | 17.6 | 2.88 | 552 | 12,720; 12,051 |

Without the earlier phases of a run, the 10,000 connections took 309 and 316 MiB. The controller and the routers have 120 of those, and each end has 32 before its first connection.
