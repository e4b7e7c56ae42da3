# What one core serves

## Rooflines

`perf` on one real node of v0.3.0 under `bench overload`, on loopback, where a write also pays for the peer's receive path:

| Node | In the kernel | What cannot be shared | Greatest gain |
|---|---|---|---|
| Transit router, egress | 72% of a transit router, nearly all of it for each call and not each byte | About 2.5 µs a frame: TLS twice, copies, the lock | 3x or more, if many frames share each write |
| Ingress | 63% | A device's own packets: two reads and one or two writes for a connect, about 22 of 54 µs | 2.4x with no work of its own |
| `host` | 53% | The TCP connection to its server: connect, write, read, shutdown and close, about half | 2x with no work of its own |
| `host` with a handshake | 25% | That, two P-256 multiplications and two Ed25519 checks, 23% more | about 2x |

So the cost is the number of writes, and only links and hosts' connections have writes to share.

## Changes

| Change | Without | With |
|---|---|---|
| A hop with 1,500 changes of flow a second holds small frames for 1 ms (9ffeee9) | µs a connect at 5,000 a second: transit 72, egress 80, ingress 69 | 25, 37, 51. The median connect over eight such hops goes from 4 to 11 ms. A single stream never waits. |
| A reader that finds a backlog yields before it writes (2cd0b7a) | A transit router with a sixth of a core and 32 links failed 42% of 2,500 connects a second | None failed, and 72 µs became 58 |
| `crypto/ed25519` again (6f785cd) | 153 to 171 µs a login | About 210. The checks are 16% of a host's handshake. |

One run each, on a busy VM. The second change came from a wrong guess: I expected the first to raise the capacity. But a saturated v0.3.0 already writes once for each read.
What it lacks is one write for the reads of a whole round, when each read's frames scatter over a hundred links.

## Result

v0.3.0 against 8068797, alternately, three runs each, on a 32-core VM **whose host withheld about half of the processor time that it asked for.** The median, and the worst in parentheses.
`bench forward --links 100 --duration 2s`, in thousands of frames a second:

| | v0.3.0 | Now | |
|---|---|---|---|
| One core, 16 frames in flight for each link | 81 (69) | 206 (117) | 2.5x |
| Its longest latency, ms | 356 (433) | 57 (58) | |
| One core, 1 frame for each link | 60 (53) | 59 (47) | 1x, as nothing can be shared |
| Eight cores, 16 frames | 228 (198) | 397 (274) | 1.9x of one core, **where the aim is 5x** |
| Its longest latency, ms | 40 (59) | 25 (51) | |

On quieter cores, one run each, the first row was 120 and 367. The eight cores were under half busy (8.6 µs a frame), so that figure is limited by the closed loop's 1,600 frames, the generator or the withheld time.
It does not show the lock's limit. Forwarding then took the router's lock for each frame.

The searches of `bench overload` in those runs measured the withheld time: the nodes were under 70% busy at their "capacity". A `host` reached 2,114 (906) against 1,910 (1,701) connects a second, and no pair with handshakes finished.
In an earlier pair on a quiet VM, with 16 cores for each side and `--peers 12`, the other nodes saturated those cores at about 17,000 connects a second. So only the node's CPU for a connect compares, from one run each:

| µs, near 17,000 a second | v0.3.0 | Now | |
|---|---|---|---|
| Transit router | 54 | 32 | 1.7x |
| Egress | 38 to 47, at 20,000 to 24,000 | 31 | 1.2 to 1.5x |
| Ingress | 54 | 49 | 1.1x |
| `host`, at 3,500 on other cores | 212; 247 | 199; 220 | 1.1x |

**Only the transit router doubled.** An ingress that may use many cores costs more than before, about 160 against 100 µs at 1,400 connects a second, for [the runtime's wake-ups](runtime-removal.md).

**Logins were not shown to keep their floor of 30,000.** Offered 32,000 on that starved VM, v0.3.0 served them in two runs of three, and the new code 27,100 (22,700). Scaling 48,000 by the CPU for a login predicts 37,000.
If a quiet machine disagrees, revert 6f785cd.

## Forwarding without the lock

The lock was the limit after all. A segment needs only its two links' state, so the table publishes an immutable map of the links that are up, and each reader forwards from it (d72ce0a).
8fe7385 against 3cf3f32, alternately on a quiet 32-core VM, `bench forward --duration 2s`. Thousands of frames a second, the median and the worst of three:

| Frames in flight for each link | One core, before | After | Eight cores, before | After |
|---|---|---|---|---|
| 16 | 396 (384) | 379 (371) | 548 (541) | 622 (620) |
| 64 | 435 (411) | 438 (410) | 558 (554) | 2,534 (2,399) |

With 16 the router uses 2.7 of its cores: the loop's 1,600 frames each wait twice for a shared write. The benchmark sends only segments.
Opens are about a quarter of the reference load's frames and still take the lock for their admission, so a router that carries only connects gains less. That was not measured.

## A host with 320,000 streams

`BenchmarkBusyHost` on eight shared cores, one run: 276 MB of heap, and at 2,400 connects a second with a forced collection a longest hold of 4.6 ms, a slowest echo of 44 ms and a slowest connect of 56 ms.
The phase of 20,000 a second had not ended when the run was stopped at 130 s, so the gain over one core (997 a second, with 20,000 streams) is unknown.

The benchmark first ran without `AfterInput`, and so without turns. It then served 414 of 20,000 a second, and on one core held its lock for 2.4 s: nothing but the turns bounds the handshakes' goroutines.

## Not built

| Candidate | Why |
|---|---|
| One transit router on each route; fast statuses from the owner alone; a digest for audits | They change routing and protocols, and were not tried. A connect takes as many writes as before unless its hops are busy. |
| A host sharded by identity | Not tried. |
| A cache of verified tokens at a host | 13% of a handshake, but only for a host with several of one device's services |
| Larger first stacks for the relay's goroutines | Stack growth is 6% of a host |

## The controller's floors with `crypto/ed25519`

v0.3.0 against aea7db1, alternately on a 32-core VM, with `bench login --rate 30200 --duration 8s` and `bench dial --rate 300000 --duration 5s`:

| | v0.3.0 | Now |
|---|---|---|
| Logins: failed; µs each | 0, 0, 7,303; 177, 177, 182 | 0, 0, 26,294; 208, 224, 220 |
| Circuits: failed; µs each | 0, 0, 0; 18, 19, 21 | 0, 3,237, 0; 20, 27, 22 |

Every run with a failure waited 38 to 121 s for the hypervisor. At 32,000 logins a second the new code failed 0, 559 and 2,602, and v0.3.0 none. So 30,000 holds with no margin, and the standard library stays.

## The release against v0.3.0

[The measurements](v0.4-measurements.md#one-machine) have the medians of three alternating runs. The Result section above predates them.

| Figures | Commit | Method |
|---|---|---|
| Forwarding; CPU for a connect; logins and circuits | 96372f0 | A VM of their own. `bench forward --window 64 --duration 2s`; `bench overload --peers 8 --factor 0 --duration 3s` at fixed rates, so these are costs and not searched capacities; `--duration 4s`. The first pair waited 107 and 34 s for the hypervisor and has most of the worst figures. The others waited 3 to 15 s. |
| Wake-ups, lines and [overlays](../docs/comparison.md) | 0163cf6 | 8 cores of a busy VM. Wake-ups were counted for 20 s, from 25 s after the start. |
| Lookups and writes beside etcd | 717c1cb | A quiet VM, `--duration 2s` |
| The busy host | 83b2d21 | One run. On one core it had 30,000 streams. |

A connect costs 1.8 times less at a transit router, 1.6 at an egress, 1.05 at an ingress and 1.15 at `host`, and the same with a handshake. **None reaches the aim of 2, or 1.3.**
An ingress's profile is now writes 25%, reads 18% and its state machine 26%, with no step of that above 7%. `host` spends 32% on connecting to its server, and 23% on writing to it and closing.

`bench dial --scale 10 --survivors 2 --rate 75000 --duration 120s` gave no result within a limit of 210 s that I had set. Whether it was only slow to set up is unknown.

Routers, hosts and controllers in the [scenario without faults](wake-ups.md) at scale 0.04 took 2.67, 3.31 and 2.93 cores at 0163cf6, and 2.99, 3.07 and 3.30 at b970a67, alternately.
The controllers fell from 0.71 to 0.44 cores, and the routers rose from 1.67 to 1.91.

The busy host held its lock 41% of the time at 12,000 connects a second, for at most 13 ms, and its slowest echo took 73 ms beside a forced collection.
At 24,000 it held it 87% of the time, served 7,151, and its echoes had a p99 of 5.3 s, and of 18 s while the backlog drained. That was not profiled. The benchmark's callers obey no level.

A connect through `proxy` took 7.1 (8.0) ms in `peers overlays`, against v0.3.0's 1.9 (4.5). Two later runs of the same executable with `--flows 200 --duration 2s` took 1.3 ms, as did one with four times the threshold for shared writes.
With the first flags and a busy machine, three alternating runs took 7.5 (8.9) ms with `busySwitchCount` at 24, and 1.5 (5.1) ms with 96. So the wait for shared writes is the cause.
Probably overlapping connects reach 1,500 changes of flow a second, and the waits then keep them overlapping. The constant stays at 24, because with 96 a hop with 1,500 to 6,000
changes a second shares no writes. That cost was not measured, and every figure above, and those of overload, used 24. [The wait now depends on the process's CPU](write-coalescing.md).
