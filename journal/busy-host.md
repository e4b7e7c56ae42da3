# A busy host

## Problem

At [full scale](full-scale.md) one host takes 2,400 connects a second, nearly all with a handshake, and holds 320,000 streams. It fell behind during garbage collections, stalled intact streams
for 1 to 8 s, and its goodput fell once it was behind. The aims were 10,000 connects a second on 4 cores, no hold of its lock over 2 ms, 200 MB of heap and a mark of 100 ms.

## Method

`BenchmarkBusyHost` in `internal/endpoint` is one host with the real `Driver`, `AcceptQueue` and `Conn`, two readers and no sockets. It holds 320,000 idle streams of as many identities from 3,700 ingresses,
of which 3,200 echo once a second. Each phase offers Poisson connects with a handshake for 4 s, and forces one collection. A last phase takes a router away and expires every session.
The callers' state is outside the heap and their hellos are made beforehand. They borrow the host's stream key, which warms its cipher cache, and they never repeat an open, so overload has no feedback here.

The machine is a shared VM on which a cache miss takes up to 400 ns. Its speed drifted by 30% within minutes, so small differences in CPU below mean nothing.

## Result

4 cores. The median of three runs, and the worst in parentheses. f380c76 alternated with 0c26cbd, and a2703af ran ten minutes later.

| | f380c76 | 0c26cbd | a2703af | Aim |
|---|---|---|---|---|
| Live heap, MB | 492 | 281 | 281 | 200, **missed** |
| A collection of the idle host, ms | 762 (935) | 178 (236) | 157 (166) | 100, **missed** |
| Its CPU, ms | 2,914 (3,331) | 665 (850) | 571 (604) | |
| Connects a second, of 10,000 offered | 4,064 (3,718) | 7,463 (6,532) | 8,587 (7,585) | 10,000, **missed** |
| Of 20,000 offered | 5,271 (5,197) | 6,492 (5,912) | 8,195 (6,675) | |
| p99 of the echoes at 20,000, ms | 1,029 (2,149) | 11 (14) | 8 (92) | |
| p99 of the connects at 2,400, ms | 27 (29) | 15 (17) | 13 (16) | |
| At 6,000 | 602 (628) | 86 (218) | 71 (94) | |
| Longest hold under load, ms | 318 (722) | 4.2 (8.2) | 2.9 (4.1) | 2, missed by 1 to 4 holds a run |
| Longest hold for the lost router and the expiry, ms | 413 (425) | 1.6 (1.8) | 1.1 (1.1) | 2 |

On 6 cores 0c26cbd served all of 10,000 with a p99 of 49 ms, and 10,598 of 20,000, in one run. With all streams from one ingress its longest hold was 0.9 ms.
The few holds over 2 ms were not traced. They also occur at 2,400 a second, and a collector's assist or a descheduled thread would explain them.

`hot-service.yaml` cut down to 6 cores has 160,000 circuits, 800 connects a second, 6,000 identities and 100 access routers. Three seeds, in pairs. The new binaries also have the event loop, so the latencies are not this work's alone.

| | 1faf3cd | After |
|---|---|---|
| Marks of the hosting process after set-up, ms | 107 to 281 | 52 to 136 |
| Warm p99.9, ms | 498, 294, 570, each run void for the generator's lag | 111, 224, 147 |
| Cold p99.9, ms | 651, 578, 1,030 | 156, 362, 216 |

## Each change

Rows with * remove one change from the finished code, with 100,000 streams and 12,000 connects offered, in one run each. Two runs of the finished code enclose them: 6,650 and 5,921 a second, the lock held 37% and 44%, echo p99 4 and 5 ms.

| Change | Without it | With it |
|---|---|---|
| * One handshake worker for each processor, instead of a goroutine for each handshake | Echo p99 274 ms, holds of 18 ms | 5 ms |
| * The worker yields after each handshake | Echo p99 917 ms, 4,790 a second | 5 ms |
| * The worker also derives the first stream's keys and decrypts its open | Lock held 59%, 4,942 a second | 37 to 44% |
| * An idle stream keeps a snapshot of 96 bytes, and returns its machine and timer to a pool | 1,385 B a stream and caller | 890 B. No change in the time of a collection |
| * A timer whose deadline has moved by over 1 s is postponed, and does not fire early | Within the noise | Kept, because it saves a wake-up for each reply |
| Sweeps, audits, denials, expiry and route changes take 128 entries (an audit 1,024) in each step, and timers release the lock after 200 µs | A hold of 201 ms | 1.3 ms |
| Due timers then pause for 200 µs if somebody waits for the lock | Echo p99 188 ms during those steps | 1.5 ms, measured together with the event loop |
| One string for a caller's name and attributes, no range for stream numbers in order, no `sync.Cond` or queue while unused | 1,538 B, and 2,063 ms of CPU for a collection | With the snapshot: 876 B and 1,292 ms |
| Maps hold slots instead of pointers, and the pointers lie in order of insertion | 1,292 ms | 421 ms in the next run, and 500 to 850 in later ones |
| Ed25519 checks by `curve25519-voi`, which controllers already use | 55 µs each, two for a handshake | 39 µs. It adds 240 KB and 0.4 ms of start-up to an SDK program |

**The stall was scheduling, not the lock's load.** A reader that waits for the mutex is woken into the run queue of the goroutine that unlocks. If that one goes on to another 300 µs of
public-key work, the reader gets one frame for each handshake. The same fault came back when workers got turns of 2 ms for a saturated process: echoes waited 0.5 to 2.7 s.
A worker now ends its turn if somebody waited for that lock. Any long piece of work after an `Unlock` needs this care.

**A collection costs cache misses, not bytes.** Removing 40% of the bytes with the snapshot gained no time. 60% of the mark was one load, the first touch of the page that a pointer leads to,
and a map hands its pointers to the collector in the order of their hashes.

## Stalls that were not in the host

| Cause | Before | After |
|---|---|---|
| Each egress of the host swept its accesses under the router's lock every 10 s. With 270,000, a tenth of them expired | 47 to 70 ms | 0.3 ms, in steps |
| While the collector marks on idle processors, Go serves descriptors at once but timers only every 20 ms. A busy event loop reads its sockets from a timer. Input during a mark, median and p99, three runs each | 8 and 20 ms | 1 and 4 ms, with a timerfd behind the tick, at the same CPU |
| Each input of a device reconciled all its listeners. Clock readings to start 500 | 506,642 | 9,762 |

The benchmark's generator sleeps on a Go timer, so its maxima of 20 to 30 ms at 2,400 a second are probably that same effect.

## Fairness

An identity already had one handshake running at a time. But `Accept` was one FIFO, and streams that their caller had closed counted against no limit while they waited in it,
so one identity could delay all others and then fill it. Identities now take turns, and one gets at most half of the backlog.

## Three faults

| Fault | Fix |
|---|---|
| A route died under a client's last acknowledgment, and the host saw a reset 26 s later | That acknowledgment takes both routes, the second in the background class. 1,500 seeds of the simulation pass without its allowance for this case. |
| A host whose replies are all deferred kept the open's round trip | The acknowledgment of a deferred reply carries the requester's measurement, in 2 bytes. With an estimate of four times the truth, a repair took 377 ms and now takes under 170. |
| Found by seed 137: a host audited a circuit that a router had closed toward it, which kept it open at the ingress | Audits leave out detached streams. |

If the client's ingress dies under the last acknowledgment, the host still sees a reset. The client cannot know of the loss, and somebody has to speak last.
Keeping the circuit open for some seconds would not help then either, and would cost a wake-up for each close. Sending the time for which an acknowledgment was held, as QUIC does,
was rejected for the second fault: a lone late acknowledgment waits up to 400 ms at each hop.

## What remains

| Limit | Why |
|---|---|
| 0.45 ms and 33 KB of garbage for each connect | Two Diffie-Hellman operations, one key and two signature checks take 0.2 to 0.26 ms, which is 15,000 to 20,000 a second on 4 cores. Half of the garbage is the HMACs inside `crypto/hpke`. Sharing one ephemeral key between the two messages would save the client a key, but that package cannot. |
| 880 B for each stream and caller | The stream has 288, of which 64 are keys, its `Conn` 64, the session, caller and account 320, and maps 140. The cipher cache adds 23 MB. A further stream of a known caller takes about 490. |
| `Listener.Close` resets all streams in one hold | Its callers withdraw the binding next, and the resets must go first. It delays the other listeners of that client once. |
| A revocation that names a present identity walks an egress's accesses, 15 ms for 270,000 | Not changed: it is rare. |

The lock was not sharded. It is held for about a fifth of the time at 2,400 a second, and half at the CPU's limit on 4 cores, so it would bound a host at about 16,000 a second.
