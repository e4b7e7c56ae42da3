# An idle ticket missed a restarted host

**Found by** a model testing failover with real processes, and one seed of the simulation.

**How it showed.** A host restarted while its service had another host and no recent dial. A minute later connections still went to the standby host. If the site's line was cut meanwhile, no dial reached the local host.

**Cause.** An ingress refreshed a ticket that lacked an announced listener only while the ticket was in use. Others waited 5 to 9 minutes, and a standby router's tickets are never in use.

**Fix.** Each sweep queues every such ticket, at the pace of the other optional refreshes. A canceled dial now reports its own last error before that of an earlier dial.

**Test.** `TestIdleTicketGainsRestartedHost`.

**Cost.** After a host's restart, every ingress that holds its ticket asks for it once. Each asks for about three tickets a second.

## A cut just after the restart

A site whose line was cut within 6 s of the restart still missed the host, because an idle ticket waited for the sweep. An ingress now asks at once for up to three tickets a second, unless more are waiting, as after a region's return.
`TestSiteReachesHostThatRestartedJustBeforeCut` cuts the line after 1 s.

A cut before the next status and one request, about 0.5 s, still hid the host. A router at which a host binds now asks for its own cached ticket right after its report of that host, within the same three requests a second.
With a near controller the interval fell from 100 ms to under 5 ms in the simulation (`TestSiteReachesHostThatBoundAtCutWithNearController`). That can cost one more request, if the answer precedes the host's bind at its second router.

One round trip to a controller remained, until a router [listed its own new listener](../restart-without-controller.md) from the answer to the bind (`TestSiteReachesHostThatRestartedAtCut`).
