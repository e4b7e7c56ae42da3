# Late answers lengthen timeouts

## The problem

At 0.3 of the full fleet on one 32-core machine, 817368fd failed the region fire, with about 10,000 stalled streams and as many failed connects.
The machine is at 26 to 29 cores before any fault. So every fault makes everything a little late, and each mechanism took that lateness for a failure of its own part.

Counters in a collapsed run (0.135 of the fleet on 12 cores, about 2,000 connects a second) showed where the CPU went:

| Frames | A second |
|---|---|
| An ingress's probes of listeners | 17,000 |
| Notices that a listener or router is slow | 11,000 to 18,000 |
| Announcements of routes | about 10,000 |
| Pings and Welcomes | 7,000 |

Each of these had a budget already. But the budgets were per device, per stream or per listener, and there are 100,000 of those.
The existing grace only measured a process's own lateness, and a process that is on time behind a late neighbor had none.

## The missing invariant

**A failure loses answers. A queue only delays them.** An answer that arrives after its timeout proves that the timeout was wrong. Only such answers may lengthen it, so a real failure never slows its own detection.

`liveness.Tolerance` rises while more than one answer in 16 is late, and halves each second. One peer counts once a second, so that a single slow host does not delay the repairs of the others.

## Two places, both kept

| Place | Sees | Misses |
|---|---|---|
| The endpoint (`stream/alarm.go`) | Exactly which segment an answer belongs to | A device that sends once a second learns only from its own first late answer. Devices of earlier releases. |
| The ingress (`ingress/repair.go`) | The late answers of thousands of devices at once | It cannot read segments, so it infers lateness from the time between a repair and the next answer. The repair has already cost the first hop. |

They were not measured separately on real processes.

## The other loops

| Loop | Change |
|---|---|
| A late router called itself and its hosts slow, and devices tested and moved to routers that were no faster | Lateness that over half of the neighbors report condemns nobody |
| Each device probed a router that had just said it was late, and tested a standby that it did not need | No such bursts |
| A client expected a reply's successor after the same pause, and pinged when it was late | A segment that answers a request predicts nothing |
| A client repeated opens and probes into a connection whose last ping was still unread | It waits for that ping |
| An egress probed each undecided host 20 times a second, and on a busy machine all stay undecided | 24 quick probes, then 2 a second |
| Each silent listener was announced to each watcher, and each change of a router's lateness to all devices in one hold of the lock | Paced notices, and batches of 64 |
| The slowness of a sole listener outdated every device's offer | It does not |

## Wrong guesses

- Counting a late open against its host delayed the repair of that host's established streams. An open also waits for a handshake, so it now counts only toward the endpoint's tolerance.
- The first simulation measured a window against the time before it, and found 26% more frames with no lateness at all. That was the phase of the keepalives. The test now runs a twin without the lateness.
- "A segment after a write is a reply" was too wide: see [the bug](bugs/acknowledged-pushes-failed-over-late.md).

## Results

In the simulation (`TestLatenessAddsBoundedShareOfFrames`), lateness multiplies the frames by 1.3 to 3.0 at its onset and by 1.05 to 2.3 while it lasts.
The old code gave 2.1 to 8.5 in the first harness, which included that artifact, so the two are not comparable to the digit.
What remains is the separate acknowledgment of a late reply, the first probe of each device, and the egresses' probes.

Region fires on 32 cores, one run each. The runs marked * were on a host that withheld 550 to 780 CPU-seconds, so they overstate the difference.

| Scale, seed | Build | Verdict | Stalled streams | Failed connects |
|---|---|---|---|---|
| 0.3, 550913 | 817368fd* | VOID | 9,963 | 9,412 |
| 0.3, 550913 | d0030f0a | FAIL | 1,101 | 1,293 |
| 0.3, 550913 | 8b467f66, the same mechanisms | FAIL | 48 | 0 |
| 0.33, 550914, first 72 s | v0.4.1* | VOID | 8,211 | 10,869 |
| 0.33, 550914, first 72 s | this change, with counters | VOID | 478 | 11 |
| 0.35, 550914 | d0030f0a | VOID | 377 | 1,265 |

The data-center fire at 0.2 (seed 550915) passed with no failed connect. **The region fire at 0.3 does not pass yet.**

## Cost

A route or ingress that dies just after late answers is left up to 4 s later. In the two runs at 0.3, the gap after a silent transit router's death had a median of 776 and 222 ms, against 293 ms before. At 0.33 it was 279 ms, against 238 ms for v0.4.1.
A tester paused a host for 1.5 s, and its client then needed 1.6 s to leave a silent ingress, not 0.15 s (`TestKnownIssueLateAnswerDelaysLeavingSilentIngress`). The check of the ingress could ignore one peer's tolerance, at the price of a ping for each late exchange.
When a transit router and an egress failed together, streams stalled for up to 3.0 s, against 1.3 s. The likely cause is the fourfold backoff after an unanswered probe.

## Leads

- In the run with counters, the stalls at 19 s and 54 s were all behind one hosting router, and each coincided with a mark phase of its garbage collector of 1.0 to 1.4 s.
  So did those at 60 s with an access router's 1.5 s. A goroutine that holds the router's lock probably assists the collector. Fewer allocations and pointers for each circuit would shorten that.
- All 11 refusals came from the busiest host.
- If every transit router stalls for a second, all links count as down and frames multiply by 11: `TestKnownIssueLongStallsOfEveryTransitRouterMultiplyFrames`.

## The second attempt

The leads above were partly wrong. Collections do stall the simulator's processes, but most stalls at a router's death came from this change itself:
[its tolerance delayed the repair](bugs/late-answers-delayed-repair.md), and [its shared lateness probed every link](bugs/late-routers-probed-links-constantly.md). That also ends most of the cost above.
[Announcements of routes](bugs/route-announcements-burst-after-death.md) and [the audit after a bind](bugs/audit-after-bind-stalls-busy-host.md) were the largest bursts.

Two designs, alternately, for the first 72 s of the region's fire on 32 cores. Each cell is one run: stalls; failed connects; p99 of the gap after a silent transit router's death.

| Scale, seed | The tolerance has no bound (as c4b1371e) | The first probe is bounded, within a budget |
|---|---|---|
| 0.3, 550913 | 41; 0; 1,772 ms | 0; 0; 245 ms |
| 0.33, 550914 | 0; 0; 815 ms | 48; 0; 264 ms |
| 0.33, 550914, with half as many devices in a process | 64; 0; 1,745 ms | 91; 1,290; 279 ms |

The bound repairs a death in a third of the time or less, and costs more probes in a burst: its stalls were all at the hosting routers' death. I kept it, and then made that burst smaller.

Whole scenarios on 32 cores, with new seeds, and the simulator unchanged. There was no run of an earlier release beside them.

| Scenario, seed | Commit | Verdict | Stalls | Failed connects | CPU-seconds; withheld by the host | Stalls began at |
|---|---|---|---|---|---|---|
| Region 0.3, 770101 | c01d5bae | FAIL | 388 | 0 | 8,419; 37 | 60 s |
| Region 0.35, 770103 | c01d5bae | VOID | 1,714 | 291 | 8,638; 2 | 60 to 63 s, 161 s |
| Data center 0.2, 770102 | c01d5bae | PASS | 0 | 0 | 6,024; 2 | |
| Region 0.3, 990101 | ccd972fa | FAIL | 856 | 0 | 8,393; 121 | 45 and 176 s, behind one busy host |
| Region 0.3, 990102 | ccd972fa | FAIL | 5 | 0 | 7,810; 3 | 160 s |
| Region 0.3, 990103 | ccd972fa | FAIL | 41 | 0 | 7,834; 9 | 160 s |
| Data center 0.2, 990201 to 990203 | ccd972fa | PASS, 3 of 3 | 0 | 0 | 6,053 to 6,146; 3 to 25 | |

At c01d5bae the first 72 s passed at 0.33, and failed 419 connects at 0.35. **The region's fire at 0.3 still does not pass.** It no longer collapses, and no connect fails.

The three workloads of one router ran three times each, on eight cores of a shared machine, just before the change of the announcements. All passed twice, and all failed the third time, one after the other:
one echo of 1.4 s after a transit router's death, 8.3 s beside the flood, and 7.8 s after the burst. A busier machine is a guess, and was not measured.

### What did not help

These ran at 0.12 on 14 cores of a shared machine, which that load saturates. The default gave 943 stalls. One run each.

| Change of the simulator | Stalls |
|---|---|
| A quarter of the devices in each process, and two processors | 7,783. The busy hosts and transit routers lost their share of the machine to the many new threads. |
| Ten processors for each process | 3,379 |
| `SCHED_BATCH` | 737 |

Huge pages made a cache miss only 12% cheaper (413 and 362 ns). The profiles are flat, and a connect costs 10.7 ms on a half-idle machine against 7 on a full one, so wake-ups and cache misses are most of it.

### Leads

- **The return at 160 s** is now the main source: three controllers and two transit routers take a handshake and a full report from every router at once.
- A collection that takes 0.2 s on an idle machine takes 1 to 2 s on a full one. By Go's source, each goroutine's first allocation in a cycle owes 64 KiB of marking, so thousands of readers make it nearly a pause. This was not tested.
- Live heaps are larger than in v0.4.1: devices by 30%, access routers by 45%, and hosting routers by 90%, mostly for the feed's records and the accesses.
- At a twentieth of the fleet, of 36,000 writes a second about 3,000 are statuses and heartbeats of controllers, 2,700 are devices' keepalives, and up to 2,800 are second copies of opens.
