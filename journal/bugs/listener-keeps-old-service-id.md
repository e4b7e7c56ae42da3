# A service that was applied again after a restore could not be dialed

**Found by** a model testing the operator's tools.

**How it showed.** A restore or a recovery lost a service that was in use, while its host's router was down. The operator applied it again, and the host bound.
`get terminators` showed it online, but each dial through an ingress that had used the service failed with `NO_TERMINATOR`, until that ingress deleted the unused old ticket.

**Cause.** The host heard of no withdrawal, so it bound the same listener under the new ID. A recovery announces no denials, so the ingress kept that listener in the ticket of the lost ID.
It holds each listener under one service, and ignored the entry in the new ticket.

**Fix.** An answer that lists a listener under another service ID, at a greater index, moves it there. That is safe because a host signs for one name. Its circuits under the old ID end with `CIRCUIT_LOST`, so a controller judges their resumption.

Two more entries outlived an ID. A lagging controller's answer pointed the name back to the old ticket. A service that took over an ID kept the other's statement of addresses until it had its own.
The egress, the host and a router's own terminators already followed a new ID.

**Rejected.** Emptying a ticket once a controller lacks its service. That misses a listener with circuits, and an ID that another service has got.

**Tests.** `TestServiceIsDialedAfterRecoveryChangesItsID`, `TestListenerFollowsNewestServiceID` and `TestServiceInheritsNoStatementWithItsID`.

**Cost.** None known.
