# A host enforces its own level

## Problem

Callers that ignore a host's level stalled its established streams for 5 to 18 s ([node-capacity.md](node-capacity.md)). I expected a saturated lock, but the holds were short, and the scheduler's queue did not hold the backlog.

**The backlog was in the connection.** A turn ended when a pipe's event had passed the poller, which takes microseconds on many processors. It waited neither for its handshakes nor for a reader that was blocked on the lock.
That reader got the lock as often as each goroutine of a new stream. So every open that it read was admitted, and echoes waited behind the unread ones.

## Design

| Change | Commit |
|---|---|
| Handshakes run on three quarters of the processors, and the next turn queues behind them | 3bde7a4 |
| A frame that waits 1 ms after its read shows that its reader is behind. The next turn then waits, for at most 6 ms. On one processor it does not, because a reader runs there until its input is empty. | 3bde7a4, 30e3415 |
| Every new open waits as a copy, with no stream, account or acknowledgment. Opens with and without a session share that path, and the scheduler's queue bounds their memory. | d27e80f |

The benchmark has no sockets, so its readers take up to 200 waiting frames as one read.

## Result

`BenchmarkBusyHost -busy.rates "2400 9000 18000"` with 320,000 streams, on 6 cores of a busy 32-core VM. The code before 3bde7a4 against 4c1de3d, three alternating runs: the median, and the worst in parentheses. Each phase forces a collection.

| Offered a second | | Before | After |
|---|---|---|---|
| 2,400 | Echo p99, ms | 6 (7) | **22 (34)** |
| 9,000 | Echo median, ms | 458 (558) | 1.0 (1.2) |
| | Echo p99, ms | 1,649 (1,775) | 106 (129) |
| | Connects a second | 6,947 (6,562) | 8,295 (8,288) |
| 18,000 | Echo median, ms | 2,346 (2,449) | 4.8 (21) |
| | Echo p99, ms | 5,044 (5,882) | 87 (**593**) |
| | Connects a second | 4,483 (3,700) | **3,105 (1,711)** |
| In the 4 s after that | Slowest echo, ms | 19,676 (20,210) | 2.8 (5.8) |

- Opens now pay for the overload. Reading, queueing and shedding the others holds the lock for most of the time at 18,000, and the connects that are served have waited up to 2 s.
- The first row is worse in all three pairs, and I did not find out why. Switching off the worker limit, the pause and the stack growth, in six phases each of one run, left the median echo p99 at 8 to 13 ms, against 9 with all three.

## What failed

| Attempt, one or two runs with 10,000 to 30,000 streams | Result |
|---|---|
| A turn waits for a pass in which no frame arrived. It needs no signal from the reader. | Steady input never pauses: 4,447 of 6,000 connects a second were served, and 1,517 of 24,000 |
| Further passes over the input in place of the pause | A pass can end between two frames of a late reader. Echo p99 1.1 and 1.7 s at 24,000. |
| Handshakes on every processor | 5,452 of 12,000 a second, against 9,821 with one processor left over |

## Two faults of the new queue

A queued open has no stream, so whatever ended streams missed it.

| Fault | Test |
|---|---|
| A listener that drained or closed left it unanswered, and its early data had an unknown outcome | `TestQueuedOpenIsRefusedWhenItsListenerEnds` |
| A denial left it in the queue, and it was admitted afterwards. For an open that waited for a handshake this fault was old. | `TestDenialEndsQueuedOpen` |
