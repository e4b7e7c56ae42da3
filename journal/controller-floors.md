# The controller's floors

## Problem

v0.3.0 missed T10, T11, T13 and T14, and T9 on a disturbed machine: see [the measurements](v0.3-measurements.md). Simplicity beats speed in the
controller, so the aim was to remove waste until the floors hold.

"Small" runs have the controller on 2 cores of a busy 32-core VM. "Full" runs have it on 8 cores of a VM of its own, with a second benchmark on the
other 16 cores. Every figure is from one run unless several are listed. One set of full runs was lost, because the host withheld a quarter of the processor time.

## The benchmark was easier than a real network

Its routers sent no presence at all, although the earlier journal says that presence was on. They also had no limit on unanswered reports, sent
reports in the urgent class, and reported 2.5 times a second where real ones report 3 times. All four were corrected first, so the figures here
are for more work than the earlier ones.

## T14: the collector

`slow_seconds` against `GODEBUG=gctrace=1` showed the cause. The controller needs 5.8 of 8 cores, and a collection takes 2 more and its assists,
every 12 s. Requests queue for as long as it marks. The heap held 4.4 objects for each identity.

| Change | Gain by itself |
|---|---|
| The access log's segment is allocated once, and its buffers are reused | It grew by `append`, which was 1.7 GB of 4.2 GB of garbage in a small run. The other buffers and `fmt` were 0.5 GB. |
| A budget is one time in a map, not a `rate.Limiter` | 0.9 objects fewer for each identity |
| Attribute lists are in pages | 1.0 fewer |
| Presence is in chunks | 2.1 fewer |
| These four together, small, 600,000 identities | Marking fell from 1.2 to 0.38 s of processor time, and p99 from 650 to 231 ms. They were not timed apart. |
| One sweeper for 10 million records, not three | Sweeps fell from 5.3 to 4.6% of the full profile, and no longer take three processors at once |
| The library below, for verification | 10.0 to 6.1% of the full profile |
| A save of presence pauses between pages | It took a whole processor for 4.7 s every 5 minutes. The effect on p99 was not measured. |

| Full run | p50 | p99 | µs each | Slow seconds |
|---|---|---|---|---|
| After the first four, 60 s | 0.5 ms | 109 ms | 81.5 | 5, 6, 8, 9, 20, 55, 56 |
| With the sweeper and the library, 120 s | 0.4 ms | 202 ms | 78.2 | 7, 8, 18, 19, 30, 65, 66, 118, 119 |

In the second run four of ten collections were slow, all while the other benchmark saturated its cores. The four after it had ended were not.
Seconds 118 and 119 had no collection in the controller. The generator had by then used about the 16 GiB that it reserves, so it now reserves 32 and logs its collections.
**No run alone on a machine was made, so T14 is not shown to be met.**

What remains is flat: system calls 22%, `State.Check` 12% (cache misses), the access log 8%, statuses 7%, tickets 7%. A mark still takes 1.1 s of processor time,
of which presence and attribute lists are 0.2 s each.
Not tried: the event loop for control connections, whose readers may block and whose poll delay drives shedding. A filter of identities for each ingress
would skip about 60% of the sweeps' 5%, by estimate. A larger `GOGC` would make collections rarer, but T7 has no room for it.

## T10: Ed25519

| Full run, `--duration 4s` | Logins/s | µs each |
|---|---|---|
| Standard library | 32,521 | 219 |
| curve25519-voi verifies | 36,538 | 192 |
| It also signs session tokens (a trial, limited by the generator) | 44,020 | 152 |
| The same, committed (519522b), on a host that withheld 5% | 41,404 | 160 |

Alone, verification took 70 to 76 µs against 40 to 58, and signing 22 to 32 against 13 to 15. The library's last release is from 2023, so I first kept private keys
away from it, and that was not enough. Tests compare both functions with the standard library, on points of small order too.

What presence and the access log cost, in µs for each operation. These are small runs at fixed rates, alternating, with one of the two switched off in a private build.

| | Both | No presence | No access log |
|---|---|---|---|
| Login, at 7,000/s | 210, 203, 202 | 197, 202, 206 | 208, 202, 204 |
| Circuit, at 50,000/s | 22.0, 24.1, 21.5 | 22.7, 22.2, 23.7 | 20.4, 17.5, 20.2 |

Neither shows in a login. The access log is about a seventh of a circuit, and 18% of the full profile of T9.

## T11: mostly the size, and partly a regression

| Lookups/s, small, scale 0.25 | Runs |
|---|---|
| v0.2.0 | 46,670, 38,003, 30,212 |
| Before these changes | 30,196, 27,671, 29,570 |
| After | 33,746, 30,818, 35,399 |
| etcd | 20,894, 20,954, 18,712 |

On 2 cores v0.2.0 is under twice etcd too, because the routers' statuses and each collection take a large share of so few. The regression was that
a lookup went to a worker, and each reply then started a goroutine.

| Change | Gain by itself |
|---|---|
| A worker writes the replies of its turn | Small, at 50,000/s: 33.5 and 33.0 to 28.6 and 31.0 µs. None shown for logins. |
| A lookup runs on its reader again | Full: 160,105 to 273,624/s, which is v0.2.0's rate |

## T13: reports are never shed

**The guess was wrong.** With a real router's window, the backlog moves to the router and recovery still took 6.9 s. A circuit from the ticket cache opens
whether or not the controller keeps up, and its report must arrive, because it is the access log. After D seconds at three times the rate R, a controller of capacity C
has (3R − C) × D reports left, and drains them at C − 0.7R. For 2 s after D = 2.5 s it needs C = 2R, and R is by definition close to C.
For the same reason, goodput within 500 ms falls as an overload lasts, although no report is wasted.

Only dropping access records could meet the floor as written, and that was rejected. The benchmark keeps both figures, and adds `device_recovery_ms` for the dials that
devices wait for, and `answered_share`.

| Full run, `--duration 5s` | R | Goodput | Answered | Recovery | Devices' recovery |
|---|---|---|---|---|---|
| Reports inline within the budget, and on 3 of 7 workers | 364,942, searched | 115% | | 6.9 s | 2.1 s |
| The same | 365,000 | 99% | 118% | 7.7 s | 0.8 s |
| Queued as soon as sockets wait, on 4 workers (3245271) | 365,000 | 73% | 92% | 5.1 s | 0.3 s |
| The same | 455,340, searched | 43% | 49% | over 9 s | 3.5 s |
| Inline within the budget, on 4 workers (519522b, chosen) | 319,594, searched | 133% | 145% | 4.4 s | 0.8 s |

I expected queueing to protect dials at no cost. It gave them nearly every processor, and a dial costs several times as much as a reported circuit. The next commit removes it.
The longest gap between two statuses under overload was 0.7 to 1.3 s without it, and 0.7 to 0.8 s with it.
Logins kept 86%, 99% and 80% of their rate in three runs of different commits, and recovered in 0.1 s.
