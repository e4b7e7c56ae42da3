# The burst 12 s after a fire

## Problem

With two routers at each site, connects of the east's devices took 0.2 to 3 s from 12 to 16 s after the data center's fire.

**Wrong guess:** the resets of the idle streams to the dead hosts. They follow from 15 to 19 s, and delayed no connect at scale 0.02.

**Cause:** the [late search](bugs/device-stays-on-useless-router.md). An ingress tells the devices of idle streams after 3 s, and each waited 8 to 9 s more before it had its
standby probe the listener. That is one `Resolve` for each pair of device and dead listener, all within one second. The scenario has about 26,000 such pairs at scale 0.02,
where a second has 300 connects. A standby whose ticket lacked the listener asked a controller too. A device with one router never searched.

## Options

| Option | Result |
|---|---|
| Spread the rounds over the 9 s before the reset | Not built. The work stays, and meets the takeover and the logins. |
| Ask about one listener for each device | Not built. It leaves a seventh of the burst, and one listener says nothing about another. |
| **Ask no router that reaches only controllers which have found the listener offline** | Chosen |

The search exists for a standby on the other side of a partition. Such a router has another controller, or none. So a `Reachability` names the offline listeners and the
ingress's controllers, and each `Welcome` names its router's. Keepalives renew that every 10 s, so it costs no frame. The ingress also names a controller that stalls, if it was heard after the listener was found offline. An early round still asks, since its `Welcome` may precede the failure.

| | Before | After |
|---|---|---|
| Device requests in the 22 s after the fire, 20 devices, simulated time | 37 | 0 |
| Slow connects from 11 to 13 s after it, `data-center-fire.yaml --scale 0.02` with two routers for each site, one run each on 6 shared cores | 285, up to 1,154 ms | 0 |
| Greatest lag of the generator in those seconds | 576 ms | 24 ms |

In two runs of `gray-fire.yaml --scale 0.02` on a saturated machine, 3% and 8% of about 26,000 rounds still asked the standby. The second counted stalling controllers, so that rule has shown its gain only in simulated time.

**Cost.** About 6 bytes in each `Welcome`. A listener that is found offline more than 3 s after it fell silent causes a second notice.
A stream is reset, where it would have moved, if its standby reaches the host only through routers that none of its own controllers hears.
That needs a partition in which the controllers cannot infer that the egress lives. If the standby has a link to a neighbor of the egress, they do so after about 12 s, and the stream moved for all 16 seeds.
With two transit routers on the way, an idle stream was reset for 16 of 16 seeds, against 5 without this rule, and after a restart of the controllers for 16 against 4. The rule changed no count for a stream with unacknowledged data.
That regression is fixed: a `Welcome` names its router's links, a `Reachability` names the ingress's lost ones, and a device asks a standby that has one of those (`TestIdleStreamMovesToStandbyWithLinkThatIngressHasLost`). After a fire both have lost the same.
The stream then moved for 5 of 9 seeds. In the one that was traced of the others, neither route of the standby took the surviving path, and a router builds no spare route to a host that is offline (`TestKnownIssueIdleStreamMissesStandbyWhoseRoutesAvoidItsPath`).

**Still open.** A device that knows routers to which it has no connection opens up to two in that same second. With no controller, or with a router of v0.4.1, it asks its standby as before.

**Tests.** `TestIdleStreamsOfOfflineHostCauseNoResolve` and `TestIdleStreamMovesToStandbyWithOtherControllers`.
