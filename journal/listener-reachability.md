# Learn of a dead host once

A [later decision](false-loss-reports.md) limits what the probes of the routes may stand for.

## Problem

In v0.3.0 each stream and each silent dial found a dead host by itself, with resolves and repeated opens. A dial with early data waited until the controllers called the host's routers
offline, 1.25 s at best, and with no controller until its deadline.

## Decision

The ingress keeps one monitor for each listener. The first late answer probes the listener, both egresses, the first transit router of each route and the links, all at once.
The verdict goes to the devices that wait, as the service's complete list of unreachable listeners, so a notice is idempotent and no sequence of them can leave a device wrong.

Figures are from `internal/sim/dataplane/fire_test.go`: 40 ms between regions, so a local listener's second route takes 80 ms.

| Step | First request after the fire | Segments of 70 streams toward the dead host, seconds 1 to 13 | Device requests of 3 waiting dials in 3 s |
|---|---|---|---|
| Regional links and routes, and the ingress's monitor | over 250 ms; it waited for a controller | 5,040 | 24 |
| The device obeys the verdict | 256 ms | 0 | 0 |
| The probe's timeout is 9/8 of the round trip plus 50 ms, not 5/4 | under 260 ms, of which 200 are the detection | 0 | 0 |

The second device at that ingress takes under 70 ms and repeats nothing.

## What counts as gone

`OUTCOME_UNKNOWN` makes an application repeat or give up, so it needs more than a silent host.

| Evidence | Verdict |
|---|---|
| The host answers no probe | Too little: a pause of 300 ms would fail dials. It only pauses streams and redirects new dials. |
| Neither egress answers | Too little: the ingress's own line may be down. |
| And a link answers its heartbeat | **Wrong guess.** An ingress that drops every routed frame still has heartbeats, so it called the host gone, and its devices stopped looking for another router. `TestClientLeavesIngressThatCarriesNothing` found it. |
| **And the first transit router answers a routed probe** | Chosen, for two more frames in a probe. |

A stale `NoListener` is no evidence either: a host replies on one route only, so an egress that lacked the listener once is never heard to have it. Only answers after the probe count.

The device first decided by itself whether a gone listener had its early data. But the notice overtakes the refusal of an open that never left, which would turn a clean refusal into `OUTCOME_UNKNOWN`.
The ingress now names the circuits, with a `RouteFailed` for both routes.

## One link, many listeners

| Option | Verdict |
|---|---|
| Probe every listener when a link falls silent | Rejected: about 220,000 probes at once in the reference network. |
| Demote them until they answer | Rejected: the death of one transit router would send traffic to standby hosts. |
| Hold the next open to any listener until a probe is answered | Rejected: eight frames for each pair of ingress and listener, in all regions. |
| **The same, only for listeners with no similar route left, and with an alternative** | Chosen. Those are the ones near the dead router. The open costs one probe more, and is never repeated. |

## Pausing a stream

Detaching the stream would need a new circuit and so a valid ticket, which would break P5 after a false alarm with no controller. A pause inside the stream's machine needs state in every snapshot.
The channel instead discards what the stream sends, and the notice of return makes it retransmit. The stream's own limit of 60 s of silence still applies.

## Cost of probing

A listener that controllers also call offline is not probed again, except for waiting devices and just before its circuits close. Otherwise 3,700 ingresses would probe
60 dead listeners each every 3 s for the whole outage. In the test, an ingress with 10 devices sends 23 messages in 13 s with controllers, and 34 without.

## What the simulator found at scale 0.1

`data-center-fire.yaml`, seed 101, on five 8-core machines, one run for each row. The changes were made together, so the frame counts say what each gains and the latencies do not.

| | p99.9 after the fire, warm / cold | From 3 s after it | With one controller |
|---|---|---|---|
| The ingress's monitor alone | 2,072 / 2,448 | 362 / 444 | 122 / 209 |
| The device obeys it | 487 / 507 | 454 / 392 | 239 / 322 |
| Suspicion by route entry, and the review of new routes | 262 / 374 | 173 / 175 | 129 / 252 |

| Sign | Cause | Change |
|---|---|---|
| For minutes after a transit router's death, 25 connects a second took exactly two round trips | Each listener behind a silent link stayed marked until its own next open | The mark is on the route entry, any answer clears it, and it expires. One dead router marks nothing while another link is as near. |
| A tenth of the repeated connects took 450 to 700 ms | The dead route was replaced in the middle of the probe, by one through the far region, and the probe began again with that route's timeout | A suspect entry keeps its other route for 3 s. That also cut the announcements of routes in the fire's first 4 s from 119,000 to 45,000. |
| The largest sites had routes of 140 ms where 6 were true, and so waited 400 ms | A link's first sample, taken while every router connected, was copied into the routes and never read again | A new route is asked for once more. |
| Four dials waited for their deadline | **My first guess was incomplete:** that the verdict is lost if the device has no offer just then, or if the circuit opens after it. With both mended, one dial of the next run still waited. Its service was rarely used, and such an offer can predate the other listeners. A test reproduces that. | The device keeps the verdict and asks once for a new offer. The ingress repeats the verdict for each open. |
| A few took 2 to 3 s | False alarms had raised the margin to 800 ms | A listener that a controller calls lost needs only the plain margin. |
| The region's return sent 35,000 statements, and as many acknowledgments, in 2 s | Every ticket has a newly signed statement of the service's ranges | Only changed ranges are pushed. |
| And 40,000 to 50,000 announcements of routes | Every better route was announced to every listener | Only the replacement of a failed route is, at most once in 5 s. |

## Two faults of the first version

**Probes answered lateness with load.** On a machine that was short of CPU, links flapped, and each return of a link or new route probed every silent listener again: 15,000 probes a second
beside 2,500 useful frames, at a tenth of the reference population. A backoff for each listener cannot bound that, because the news resets it. All probes of an ingress now share one credit:
a frame for four delivered segments, 20 a second, and a burst of 512. With 14 silent hosts and a link that returns every second, an ingress sends 1,699 in 60 s, and 3,293 without the credit.

**`NoListener` is an answer.** With one egress just restarted and the other cut for 400 ms, the listener counted as gone, and `TestRequestsUnderChurn` got `OUTCOME_UNKNOWN` in a third of its runs on a busy machine.
The other host was behind the same two egresses, so the dial gained nothing. Such a listener still takes no new dial, but an open is given up only if no egress answers or a controller agrees, and another listener could do better.

The credit for probes first broke the fire: 114 dials waited for their deadline, and 450 dials a second reached the controllers. The probes of some hundred lost listeners had used all of an ingress's credit.
An open that was held for such a listener then got no probe, and their circuits, whose close counts from the first probe, lasted until the audit's timeout. No open is now held for a lost listener,
and without credit the shared probes of the routes stand for its own while no egress answers. On the same seed none failed, and the dials were under 30 a second.

## What full scale found

The [second run](data-center-simulation.md#full-scale) saturated both surviving controllers with 4,000 to 9,000 requests for routes a second, from the fire until the circuits to dead hosts had closed.
At scale 0.1 each ingress had asked as often, and no controller had noticed. These changes follow from that run, and **have not run at full scale.**

| Cause | Change |
|---|---|
| An entry was needed while it had a circuit, so each ingress kept asking for routes to lost egresses | It asks for none until a listener returns. In a test, 6 requests in 15 s became 0. |
| **My review of every new route** made all ingresses ask for all entries again, 10 to 15 s after each fault | An entry is asked for again only if the ingress's own link has become 12 ms faster |
| The busy controllers announced the loss after about 6 s, and the suspicion had expired after 3 s, so 5,300 more connects were repeated | It lasts 10 s, and one probe of the other route ends it if the egress lives |
