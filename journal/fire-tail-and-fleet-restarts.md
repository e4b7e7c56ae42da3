# Two leads: the fire's doubled tail, and route requests during a fleet's restart

## The warm p99.9 rose from 120 to 236 ms in v0.4.1

[The measurement](cost-of-v0.4.1.md) found it from 3 s after the data center's fire, and with one controller left. The guesses were a retransmission timeout of 200 ms, and an open without early data. Both were wrong.

`data-center-fire.yaml` ran with v0.4.1 at scale 0.02 and seed 42, until the return. From 33 s on, 21 warm connects took over 150 ms. Three met the death of a transit router.
The other 18 had opened two circuits, all from a site of the burned region, and all to a service that is seldom dialed. Most took about 168 or 243 ms, where such a connect takes 80 or 120.

The cause is "End dials of a lost listener, and retry a router after a later refusal" (8e80d80a). Since then an ingress holds an open to a listener that has been lost for over 5 s, and probes that listener first.
A device whose offer predates the fire still opens to its dead nearest host. It waits for the probe's timeout, 9/8 of the longer route plus 50 ms, and only then opens to a live host.
That happens once for each ingress and listener, so it goes on for minutes, as rare services get their first dial.

The same run with only that hold removed had none of those 18. Its p99.9 from 3 s after the fire was 131 ms, against 142. At this scale the class is just under 0.1% of the connects, and a larger network has more rare services.

No further change is needed. An ingress now [tells a device that its offer is outdated](exclusive-early-data.md), so the device does not open to the dead host. That is why the tail with one controller [fell back to 119 ms](cost-of-rules.md).

## Restarting 1,200 routers within a minute quadrupled each one's requests for routes

The suspicion was a feedback between restarts. Real routers shared processes on 4 cores, which two runs used at once, and each router restarted once within 60 s. A throwaway build counted why each entry was queued.

| Routers | Cores | v0.4.1: requests for routes, for each router | Failed connects |
|---|---|---|---|
| 120 | To spare | 14 | 0 of 6,623 |
| 220 | Saturated for part of the minute | 26 | 412 of 6,667 |

In the second run, the 22 s in which connects began to fail had 3,134 requests, and those before and after 1,494 and 1,156. Saturation needs no restart to do that:
with the present code and its scoring switched off, 8 s of first logins that saturated the cores caused 1,524 requests, where an unsaturated run had 2.
My reading is that late processes miss each other's probes, and so lose links and controllers. The count of 2,582 lost links does not prove it, since the restarts alone explain as many.

| Why an entry was queued | Count |
|---|---|
| A route lost a link | 6,332 |
| A controller announced a new link, while the entry lacked a route | 4,142 |
| The sweep for better routes | 1,703 |
| An answer was incomplete | 798 |

A fifth of the requests repeated a question at a controller that heard other routers. Each cause is bounded: a router makes about one pass a second, at each controller that differs, so a minute allows about 60 for each controller.
The 90 to 116 of the first observation are that ceiling, and not a loop. Requests fell again with the load.

Nothing was changed for it, and 1,200 routers were not run again. Announcing new links only for routers that routes cross would not help here, since 26 transit and hosting routers restart in that minute too.
The gain would be in keeping the links of a saturated process up.
