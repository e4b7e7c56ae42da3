# A busy host uses all of its cores

## Problem

`host` served 5,000 connects a second on one core and 6,500 on four, and shed load while cores were idle. A connect took the driver's lock 15 times. The aims were 7,000 and 20,000.

All figures here are from one ingress, transit router and egress, 100 dialing identities and an echo server on loopback, in windows of 2 s. The machine had a load average of 100 to 190 on 32 cores,
and the same code cost 150 to 350 µs a connect from one minute to the next. **Trust only figures of one row.** The host's threads waited for a processor for 0.4 to 1.6 of its four cores.

## Why not shards

I expected a lock that is always held. The endpoint is a sixth of a connect's CPU, and the rest is the server's socket, so four cores need that lock for about two thirds of the time at most. It was lost in its handovers.
Shards by identity would have split the associations, audits, routes and the scheduler, which identities share, and every idle host would have paid for that. They were not built.

## The convoy

Each goroutine of a stream first took the turn of its `driver.Group`, then the driver's lock, and then released the turn. A `sync.Mutex` whose waiter has waited for 1 ms hands
itself over in `Unlock`, and yields the processor to that waiter. So the holder of the driver's lock went to the end of a run queue, and every other processor waited for it.
The turn is now released after the lock. With 12,000 offered, the host served 7,300 to 7,900 a second, against 3,700 to 4,100.

## Spinning

A `sync.Mutex` does not spin while another goroutine is runnable, so in a busy process each contended hold of 2 µs costs two switches, and often a thread's wake-up.

| Lock, with 14,000 to 20,000 offered | Connects a second, first set | Second set | Cores used |
|---|---|---|---|
| `sync.Mutex` | 8,500 to 9,300 | 6,600 to 8,200 | 2.3 to 2.4 |
| 20 µs of `TryLock` before it | 13,300 to 15,100 | 8,300 to 9,800 | 2.7 to 3.1 |
| 100 µs of that | | 9,800 to 10,400 | 3.1 to 3.9 |
| **`spinMutex`: 20 µs, and no handover** | 14,100 to 16,000 | 8,800 to 11,400 | 2.6 to 3.7 |
| The same without groups | 13,900 to 16,000 | | 3.1 to 3.2 |
| Also without the pause for a late reader | 13,700 to 14,000, with refusals | | 3.4 to 3.5 |

`TryLock` always fails while a `sync.Mutex` hands itself over, which is why spinning before it gains less.
The groups stay: beside 2,000 busy streams of one identity on two cores, another's echo had a p99 of 57 to 62 ms with them, 72 to 192 without, and 44 to 69 with `sync.Mutex`.
Routers keep `sync.Mutex`. One noisy run with `spinMutex` in them showed no gain.

## The cost of a connect

| Change | Its own effect |
|---|---|
| An ended stream, which its listener retains for 25 s, drops its watcher | That had retained the relay's pipe, socket and contexts: about 35 of 59 MB of live heap at 3,000 a second |
| An open that need not wait is not copied or queued | A copy, a map and a closure fewer, below saturation |
| A connect to an IP address has one context and one timer, in place of four and two | The time between `Backend.connect` and `net.Dialer` fell from 4.9% to 2.5% of the CPU |
| Delivery is proven and acknowledged once, by `SIOCOUTQ` alone; one `SO_LINGER` and one reading of the boot clock fewer | 7 system calls fewer, of 44, and two holds of the lock |

One core at saturation then spent 150 µs, in the quietest minute:

| | Share |
|---|---|
| The kernel's work for the server's connection, which on loopback includes the server's TCP: connect 17, write 10, shutdown 7, close 5, socket 3, read 2 | 44% |
| The rest of `net.Dialer`: 11 socket options, its poller, addresses, a context | 12% |
| The endpoint, with its AES and HKDF | 15% |
| Allocation and collection, partly within those | 8% |

A socket type of the relay's own would save about 7%, by an estimate from that profile, and would have to repeat the deadlines and the safe close of `net.TCPConn`. Setting the keepalive only after 2 s would save 1.5%. Neither was built.

## Result

Alternating with 204620c2. The new column includes [the event-driven relay](event-driven-relay.md).

| | 204620c2 | Now |
|---|---|---|
| Connects a second, one core | 3,900 to 4,900 | 5,300 to 5,400, and 6,100 to 6,700 in the quietest minute |
| Two cores | | 9,900 to 11,500 |
| Four cores | 6,200 to 6,500 | 9,800 to 14,700 |
| Echo of an established stream in that overload, median; p99, ms | 7 to 10; 42 to 60 | **18 to 59; 72 to 200** |
| Cores of four at 100 connects and 200 echoes a second | 0.23 to 0.24 | 0.18 |

**Neither aim was shown on this machine.** Established streams also wait longer in an overload of four cores, though not of two, where the median was 12 to 13 ms.
The old host kept half of its cores idle. I did not find out how much of the rest is a holder that the kernel has preempted, and how much a reader that is behind.
One turn admits its opens in one hold of about 0.9 ms, during which the other cores run dry, so decrypting them outside the lock is the next step.
