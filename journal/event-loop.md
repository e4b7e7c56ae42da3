# One event loop for each process

The loop and `processors` were later [removed](runtime-removal.md).

## Problem

A transit router spent 52 µs on each forwarded frame, on a processor that encrypts it in under 1 µs. `perf` showed why the earlier profiles had looked flat:
the samples lie on the first access to each object (`__fget_files`, `pollReset`, the AEAD's `Overhead`), and on the interrupts that wake threads.
On this VM a dependent load takes 180 to 450 ns ([dial-path.md](dial-path.md)), so a frame costs its cold cache lines and its wake-ups, not its instructions.

With a goroutine for each connection, a frame woke the poller's thread, then a second thread that looked for work, then the runtime's monitor thread at the first system call.
It ran on a stack that was last used seconds ago, and ended with a read that returned `EAGAIN`. Each collection also scanned two deep stacks for each device.

## The decision

`internal/eventloop` has its own epoll set, one timer heap and two queues. A worker runs handlers on its own warm stack, with raw `recvfrom` and `sendto`, and reads only after an event.

| Part | Why |
|---|---|
| A busy process polls on a tick of 1 ms, and input wakes nobody | One wake-up serves many frames. It starts at 24 different sockets in 16 ms, so one fast connection never waits. |
| The epoll set is nested in a second one | Go cannot stop watching a descriptor, and would wake for each frame |
| The same timer adds a worker after 1 ms | That gives parallelism under load, and a handler that waits stops no other |
| Timers queue behind sockets | No timeout overtakes the answer that it waits for |
| `crypto/tls` stays | It survives a read that fails with a timeout, so the chunk reader only had to become resumable |

The first version armed no timer when a second worker left while the first was inside a task. Everything then waited for that task. A review found it, and a test has it now.

Controllers keep their goroutines, because their readers block to push back. The hop's delayed writes keep Go's timers, because the transport's tests run in virtual time.

## Each change by itself

`region-fire.yaml` without faults and with 5% of its initial circuits, 12 s, seed 21. The other 24 cores of the VM were busy, and one binary's figure varied by 15% between runs.
The controllers' code did not change, so the table gives the cores of all other processes. Pairs at scale 0.03 ran at the same time on 4 cores each.

| Change | Scale | Cores without; with | Verdict |
|---|---|---|---|
| The event loop | 0.06 | 4.93; 3.67, and later 5.14; 4.28 | Kept. Transit routers: 0.85; 0.48, and 0.87; 0.56. The median connect takes 3 ms longer. |
| A heap of four children, no retained certificates, a raw `clock_gettime`, `GOGC=200` in the simulator | 0.06 | 4.28; 4.28 | Kept, but below the noise. The certificates were 13% of the heap and 23% of its objects. |
| `GOMAXPROCS=1`, before the loop | 0.06 | 4.93; 3.71 | A p99 of 1.2 s. It showed what wake-ups cost. |
| `GOMAXPROCS=2` instead of 4 | 0.03 | 2.29; 2.14 | The generator's lag rose from 6.3 to 8.0 ms |
| A tick of 2 ms | 0.03 | 2.10; 1.84 | Not kept: 4 ms more for each connect |
| 2 ms only from 48 sockets | 0.03 | 2.18; 2.25 | No gain |
| Profile-guided optimization | 0.03 | 1.99; 2.13 | No gain: the instructions are not the cost |
| Transparent huge pages for the heap | 0.03 | 2.07; 1.89, and 2.26; 2.04 | 9%. The kernel's setting `always` does that with no code. |

Not built: a record layer of our own in place of `crypto/tls`, which would save its 6% and 7 KB for each end, and be a cipher protocol to maintain.

## One processor for a lightly loaded process

Through `proxy`, one router and `host`, futexes and the scheduler were 38% of an echo's CPU time and 23% of a new connection's. `peers overlays` on 4 cores, medians in ms:

| | New connection | Round trip |
|---|---|---|
| Before the loop | 3.13 | 1.01 |
| With the loop | 2.59 | 1.03 |
| With `GOMAXPROCS=1` | 1.74 | 0.91 |
| Nebula, in the first two rows' run | 1.58 | 0.83 |
| `internal/processors`, all processors from 50% of a core | 2.92 | 0.90 |
| The same from 75%, beside `GOMAXPROCS=1` | 1.68; 1.81 | 0.80; 0.72 |

At 50%, a collection during 500 connections a second was probably enough to switch. So the threshold of 75% was chosen on this benchmark.
The price is up to 100 ms on one core at the start of a burst, and 20 samples a second in an idle process.
Raw system calls for the application's socket, which spare the monitor thread's wake-up, were tried only while the machine was too noisy to judge them.
