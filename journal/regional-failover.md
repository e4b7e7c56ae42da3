# No router depends on one region

## Problem

v0.3.0 gave each edge router three uplinks in its own region. With that region's controllers and transit routers stopped, a site made no connect in 60 s,
although its line, the host, three transit routers and two controllers ran. No scenario had stopped a region's routers and left its sites up.

## Uplinks

| Option | Verdict |
|---|---|
| Choose links by liveness | Not built. It needs a handshake storm at the worst moment, hysteresis, and links that no committed state allows. |
| **Two committed uplinks in each of three regions** | Chosen. By itself, with the routes below: the first connect 0.1 s after the loss, and the open stream survived. |
| Keep the third local uplink as well | Not built. The loss of one local router already leaves one, and an idle link costs wake-ups on 3,900 routers. |

The order is the old rendezvous hash, so an edge router keeps two of its three links through an upgrade. Old and new controllers give different plans at one index,
and a router takes whichever came last. Raising the new plan's index was considered and dropped: a stale new plan could then replace a later old one.
Both plans hold the two common links, and the last upgraded controller sends its plan to every router.

## Routes

Router-disjoint routes are not enough: between two routers of one site both crossed the site's region, and the failover needed a controller.
The second route now avoids the regions of the first. With 30 ms between regions, the cheapest path from east to central may cross both (east transit, central transit),
which leaves only the west for the second. A cost of 10 ms for such a path makes the pair one eastern and one central route.

**Wrong guess:** that either route may be the kept one. When an egress had died and was still listed, the only region-disjoint pair gave the dead egress the local route
and the live one the 80 ms detour. An unconfirmed path is now never kept at a confirmed one's expense.

## The slow second route

A local entry now has a 4 ms route and an 80 ms one (in the seeded simulation), and a stream stays where a failure moved it.

| Option | Verdict |
|---|---|
| The ingress holds a third route | Not built. Segments name one of two routes, and v0.3.0 devices must keep working. |
| The ingress sends on the fast route whatever the device asks | Rejected on paper. With a route that fails in one direction, the stream's own test of "the other route" lands on the same dead one, for ever. |
| Swap the indexes when a fast replacement arrives | Rejected on paper. It moves the streams that never failed onto the slow route. |
| **Probe the fast route, and send `RouteFailed` for the slow one** | Chosen. The stream moves itself, v0.3.0 devices obey it, and a wrong hint costs one ordinary failover in 30 s. |

Without the hint, the two cases of `TestStreamsLeaveSlowRouteAfterLossOfNearbyRouter` that lose a transit router stay on the detour. After the loss of an egress the new local route takes the stream's index anyway. Two mistakes were found by it: a stream that only receives sends only
urgent acknowledgments, which the first version ignored, and it has nothing to retransmit, so it had no reason to move.

## A route that is slow but alive

Entries were replaced only when they failed, and a link's round trip was a minimum that drifts up by 1/256 for each sample, of which a busy link takes one in 30 s.

- A probe for binding 0 is answered by the egress with `NoListener`, by v0.3.0 too. It measures the route without the host, and replaces the timing of suspected routes.
- Three slow answers cause a request that avoids the route's transit routers. With 80 ms added at one transit router, requests are back under 30 ms within 10 s.
- Eight slow samples in a row restart a link's estimate, so that controllers learn of it.
- An entry remembers its least round trips, and a detour asks again after news of a link. Refreshing every entry on that news was rejected: some link of 4,000 routers is always new.

## Route requests at full scale

In the second full-scale fire, ingresses sent up to 23,000 route requests a second, which saturated the controllers after the fire and again at the region's return.

**Wrong guess:** that region-disjoint routes had made an entry expensive. With 60 transit routers one costs 0.6 to 3.6 µs, whether routers are healthy, suspect, dead or hinted against.
The count was the cause. Each reason to ask had its own delay, but a batcher sends everything that is queued whenever any item is due, so every status and every link's event was a request.
The route batcher now makes five passes at once and then one a second, whatever the reasons. That bounds 3,700 ingresses at 3,700 passes a second. It has not run at full scale.
