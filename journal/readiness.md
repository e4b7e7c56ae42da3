# What earlier faults leave in an ingress's caches

## Problem

In one of six runs of real processes, the loss of every controller and of one transit router stalled an ingress for 6.8 s. Its two routes were to be disjoint.
Every test of a failover began with a healthy network, so none had seen the routes that an ingress gets while some transit routers are down.

Those routes work and are fast, and so nothing replaced them. An entry was asked for again only if it lacked a route, had a failed one, or was slower than it had been.
A pair through one router, or through one region, is *faster* than the right pair. **After any outage of a region, its ingresses could depend on one other region until they restarted.**
`TestRoutesRegainRedundancyAfterReturn` shows both cases.

**Wrong guess:** that [the gradual return](region-return.md) had caused it. The rule was older.

## Options

| Option | Verdict |
|---|---|
| Always take the routes that come with a ticket | Not built. It takes 5 to 9 minutes, and a half-connected controller would remove the redundancy again. |
| Each route carries a hashed bit for the regions of its transit routers | Begun, and dropped. With three regions, one deployment in 20 would have a collision. |
| **The controller says whether the pair is redundant** | Chosen. One boolean. A v0.3.0 controller never sets it, which costs one request after each new link. |
| Ask at each sweep for 20 s after a new link, as detours did | **Failed** `TestNoRoutesAreAskedForLostEgresses`: during an outage no entry can be redundant, so each was asked for four times. |
| **Ask until an answer is 3 s younger than the last new link** | Chosen, for detours too. |

A redundant pair that works is not replaced by one that is not redundant, unless the ingress has itself asked to avoid a router.

## The whole kind

`TestEarlierFaultsLeaveNoDependence` runs 30 s of random faults, waits 30 s, and takes every controller and one region's transit routers. With the fix above, 9 of 1,200 seeds still failed.

| Cause | Fix | Failed seeds afterwards |
|---|---|---|
| A host had moved one of its two binds, and an unused ticket kept the old egress. The route to the other was the only one left. | The sweep asks for such a ticket, at the pace of optional requests. Asking at the announcement **failed** `TestListenersDeathAndReturnRefetchNoTicket`, because a host's two egresses are announced lost one after the other. | 2 of 4,800 |
| A controller answered before it heard the listener's routers, so the listener stayed retained and its routes were never asked for. | The sweep asks for an incomplete ticket for 20 s after an announcement. | 2 of 6,000, both of the next row |
| A takeover took over 3 s. A router that had been paused gave its owner the 4 s of grace that it had when it sent the probe, although that grace halves each second. | A detector reads a long grace again every 500 ms. It finds the peer 2.5 s after the pause at most, where it took 4.6 s. | 0 of those 4 seeds |

One more seed failed through the test: it let a host speak whose end of a stream the dial had left.

## A listener that has changed

Seed 1301508 of `TestSimulation` sent early data to a listener 2 s after its host had closed it. That was the gradual return's doing. A listener that drains, turns unhealthy or changes its cost
is announced under a new tag, and an unused ticket treated every new tag as an optional improvement. A ticket is now refetched at once if an announcement has a new tag and omits a held one that is not lost.
A region's return adds tags and omits none, so it stays gradual.

## Suspect egresses

At scale 0.1 an ingress can lose both of its uplinks in one region to two single failures. It then holds early data for that region until a probe is answered, which took cold connects from 160 to 270 ms.
Only entries with circuits were probed at once, so every other entry made its first dial wait. All are now probed. The gain of that alone was not measured.

## A pause of transit routers

Under overload, 5 of 4,400 dials got `OUTCOME_UNKNOWN` while a transit router stalled. After the stall it answered its own probe first, which made the silence of the egresses count,
a round trip before their answers arrived. Pauses of 160 to 190 ms did it, and of 100 ms more, in `TestPauseOfTransitRoutersFailsNoDial`.
An answer of the first hop now counts only within its link's round trip plus 50 ms. Waiting a round trip after every such answer was not built: it would delay the verdict in a real fire.

## A standby that one slow connect cost

One TCP connect of over 10 ms to a site's second router left a device without a standby for an hour, as it did for 8 of 14 real devices on a starved machine.

| Option | Verdict |
|---|---|
| The kernel's round trip of the SYN | Not built. It misses a radio's delay, and measures an HTTP proxy. |
| Measure again only routers under 30 ms | Not built. A radio that saves power adds 100 ms. |
| **Without a standby, measure each router again after 1 and 8 minutes** | Chosen. A device at a site with one router makes three TCP connects to each far router in its first hour, not one, and `TestOnlyRouterOnLANIsStandby` was changed to allow that. |

## Left as it is

Seed 3001404 of `TestSimulation`: a host was blocked while a stream moved between two ingresses. The host's end was reset at once. The client's had no circuit, carried nothing, and waited
for the listener as it does for any absent one. The checker allows that after a lost router and not after a drain, so the seed fails.
