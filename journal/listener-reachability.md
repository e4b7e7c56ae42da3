# Learn of a dead host once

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
