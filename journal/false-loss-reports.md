# A controller's report pauses no path that delivers

## Problem

Among about 200 routers, the region with three controllers lost 30% of its packets to the others for 20 s. Some streams that did not cross that region stalled for 4 to 9 s,
which breaks P5. The simulator's check passed, because it excused every stream during a fault that also acts on devices, as a region's degradation does.

The lossy controllers heard neither the other regions' routers nor their neighbors, and reported them as lost. The ingress trusted that in two places.

| Place | What happened |
|---|---|
| Listeners | Without credit for a probe, the ingress let the shared probes of the routes stand in, and then ignored their answers: any listener that a controller called lost counted as cut off. Its devices stopped sending until credit returned, at 20 probes a second. |
| Routes | A report of a lost transit router or link failed the route at once, even for a repair. The controller's next answer then replaced it with routes through the lossy region. |

The report named only the first. The second appeared when I made the routes through the reporting region deliver nothing: a single stream then stalled in 5 of 5 timings.

## Rule

Only what the ingress observes on a path pauses or moves the streams on it. A controller's report causes a probe.

- A listener becomes unreachable after its own probe is overdue, or a probe on each of its routes. An answer on a route withdraws a verdict that rested on the routes alone.
- Probes that only a report causes use the lower half of the credit, so paused streams can still be restarted.
- A reported route with circuits is probed, and fails after twice its round trip plus 100 ms of silence. While it has not failed, an answer that omits it replaces only the other route.
  That ends 60 s after the last such report or answer. Routes without circuits fail at once, as before.

## Options

| Option | Verdict |
|---|---|
| Exempt these probes from the credit | Not built. The credit exists because probes once outnumbered useful frames six to one. |
| Let the device keep sending while paused | Not built. 70 streams sent 5,040 segments toward a dead host in 13 s before the pause existed. |
| Ignore a report about a route that has just delivered | Not built. It leaves out idle streams. |
| Never replace a working route that has circuits | Not built. After a region's return, routes would not regain their independence of regions. |
| End the protection when a controller lists the route again | Not built. A healthy controller would end it, and the next request may go to a lossy one. |
| Also protect the last working route before any report, since an answer can overtake one | Built and dropped. I found no run in three layouts in which a stream stalled without it. |

**Wrong guesses.** My first deterministic test passed on the old code, for two reasons. The egresses' neighbors still vouched for them, so the controllers must lose those too.
And the hosts wrote as often as the clients, and any frame from a host ends the pause. My first fix looped without delay when an older probe was outstanding and a frame had arrived since.

**Found by a later test.** The protection ends 60 s after a report, while the controller can stay wrong. When the stream's other route then failed, each answer had one new route and omitted the stream's.
The first new route counted as working before it had delivered anything, so the second replaced the stream's route, which had the lower index. That stalled the stream in 6 of 240 runs, 4 of them with the reports withheld.
Between two routes that both count as working, the one with the latest arrival now stays. An answer with two new routes still replaces both, if no report protects them.
With the reports withheld and a transit router killed at 47 times around them, no such answer stalled a stream.

## Results

| | Before | After |
|---|---|---|
| Deterministic, about 300 listeners behind one ingress: streams that miss 100 ms | 57 of 800 | 0 |
| `scenarios/lossy-controllers.yaml` on 4 cores, one run each: violations of P5 among 3,000 streams | 26, with waits of 4.5 s | 0 |

The scenario needs many listeners for each ingress, and not many routers: with 5 access routers and 400 services the old code passed, and with 3 and 700 it failed.

## Cost

After a real death of a transit router, an idle stream's route fails one probe timeout later than the controller's report. A stream that sends in that time moves by itself, as it does before the report.
A protected route may share a region with its companion for as long as controllers omit it.

## The check

A fault now records whether it leaves each host and site on the side of its own routers. If so, it excuses only the streams with a link across it.
A stream that opens after any fault keeps the wider excuse, because its device may use another site's router, and that connection is not recorded.
A slow or lossy node excuses only the streams on it, and those must still meet the limit for a repair.
