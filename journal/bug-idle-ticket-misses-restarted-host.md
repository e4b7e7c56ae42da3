# An idle ticket missed a restarted host

**Found by** a model testing failover with real processes, and one seed of the simulation.

**How it showed.** A host restarted while its service had another host and no recent dial. A minute later connections still went to the standby host. If the site's line was cut meanwhile, no dial reached the local host.

**Cause.** An ingress refreshed a ticket that lacked an announced listener only while the ticket was in use. Others waited 5 to 9 minutes, and a standby router's tickets are never in use.

**Fix.** Each sweep queues every such ticket, at the pace of the other optional refreshes. A canceled dial now reports its own last error before that of an earlier dial.

**Test.** `TestIdleTicketGainsRestartedHost`.

**Cost.** After a host's restart, every ingress that holds its ticket asks for it once. Each asks for about three tickets a second.

**Still open.** A site whose line is cut within about 6 s of its host's restart may not reach that host. `TestKnownIssueCutFollowsRestartOfHost` shows that as an expected failure.
