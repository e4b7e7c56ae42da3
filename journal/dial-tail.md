# The slowest dials at a silent death

Both groups are from `data-center-fire.yaml --scale 0.02` with two routers for each site, seed 101, on 6 shared cores.

## A dial in flight at the death of a transit router took 650 to 740 ms

**Cause.** The open takes both routes, but the reply takes only the one on which the first copy arrived, and its acknowledgment is deferred. So only a repeated open recovers it.
The client's timeout follows the longer route, which crosses a third region and takes 120 to 140 ms. It withholds the repetition at the first timeout, and doubles the second: 213 + 426 ms.

| Option | The dial in simulated time | Result |
|---|---|---|
| Before | 655 ms | |
| Repeat 30 ms after the first timeout | 395 ms | Rejected. A connect that is only late took 13 frames in place of 3 (`TestLatenessAddsLittleLoad`). |
| The host replies to both copies | | Not built. It doubles the reply of every connect. |
| **Repeat at the first timeout once the ingress has reported a route** | 365 ms | Chosen |

The ingress already probes both routes of a listener whose answer is late. If one answers while the other is overdue, it now tells the devices whose opens are unanswered.
What remains is the first timeout and one round trip on the long route. **Cost:** a route that is only 50 ms late then loses those devices' streams to that listener for 3 s.
A listener that answers other dials meanwhile is not probed, so its dial still waits for the second timeout: two of five such dials in two runs took 575 and 694 ms.

Dials of about 350 ms, 0.6 s after such a death, seem to have another cause: the ingress has lost all its nearest links, so the open waits for a probe and carries no early data. That is three round trips on the long route, and is unchanged.

## A dial to a host that died in the fire took up to 1.2 s, where the median is 250 ms

Up to 9 of about 50 such dials waited for a controller's report, and in each run at the same ingresses.

**Wrong guesses:** the margin of 800 ms for a slow listener, a lack of probe credit, and a late answer of the first transit router. A trace of each check ruled them out.

**Cause.** A background frame of a dead host, such as an audit, waits up to 400 ms at a surviving transit router, and leaves with the next frame. That was the answer to the ingress's probe.
So the route had delivered something after its probe, never counted as silent, and got no new probe for 1.5 s. All listeners behind it stayed silent in place of gone.

**Fix.** A background frame does not count against a probe that left less than 400 ms for each router of its path earlier.

| | Before | After |
|---|---|---|
| That dial in simulated time | 940 ms | 250 ms |
| The slowest dial to a dead host, in each run | 651, 1,186, 980 and 904 ms | 327 and 294 ms |

**Still open.** A frame of the same listener that arrives between the open and the first probe still ends the wait. The dial is then tested again with its repeated open.

**Tests.** `TestDialRecoversReplyThatDeadTransitRouterLost` and `TestBackgroundFrameOfDeadHostDelaysNoDial`.

## On a quiet machine

The first 91 s of `data-center-fire.yaml` at scale 0.1, seeds 131 to 133, alternately. Every run passed and failed no connect. This measures all changes since v0.4.1 together.

| After the fire | v0.4.1 | 07a41886 |
|---|---|---|
| Warm p99.9, ms | 239, 239, 237 | 242, 236, 246 |
| The same from 3 s on | 238, 237, 236 | 121, 121, 123 |
| Cold p99.9 | 297, 286, 222 | 298, 293, 264 |
| Pause at a killed egress, p99 | 356, 391, 320 | 360, 416, 403 |
| Socket writes for a connect | 43.1, 43.5, 43.3 | 45.8, 45.8, 45.9 |
| CPU seconds of the run | 1,955, 1,784, 1,791 | 1,933, 1,901, 1,947 |

The whole minute's figure is that of the dials which went to a dead host in its first second: about 200 of 86,000.
