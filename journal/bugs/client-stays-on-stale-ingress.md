# A client stayed on an ingress that refused its opens

**Found by** a model checking a record of clients' requests against the promises.

**How it showed.** The client's first router reached only the minority, or no controller, and its second reached the leader. For as long as that lasted:

- after policy had removed the first router, every dial timed out, and streams were reset after 60 s
- after a permission was removed and restored, every dial timed out for want of a controller, or got the egress's old denial

**Cause.** A client judged its ingress by resolves and probes. The cache answers those, and only the open met the egress's denial that the ingress remembers.

**Fix.** A refused open counts too. One that fails for want of a controller makes the client require one. One that contradicts the ingress's own offer starts a search,
and the ingress fails the probes of a listener whose opens it would refuse. A denial waits for that search for up to 750 ms of the dial.

**Rejected.** Passing the egress's denial on as `ROUTER_FORBIDDEN`: one compromised egress could then make clients drop all their routers.

**Failed attempt.** The search of a stalled stream did not start by itself, because each new open reset its timer.

**Tests.** `TestStreamLeavesForbiddenIngressThatMissedRevocation`, `TestDialLeavesForbiddenIngressThatMissedRevocation` and `TestDialLeavesIngressThatMissedEndOfDenial` failed before. `TestDenialThatStaleIngressRepeatsStaysFinal` guards the other side.
The `router` cases of `TestDenialOfOneEgressHoldsForTheOther` and `TestEgressRefusesFirstOpenOfRevokedAccess` relied on the client not moving to its permitted router. They now give it only the revoked one.

**Cost.** A revoked client at such an ingress asks its other routers, as for a dead service. An ingress of v0.4.0 still answers the probe, so its client moves only if that ingress has no controller.

A host whose forbidden router missed the revocation got no refusal at all, and did not move. That router now [reaches a controller through a neighbor](../control-through-neighbor.md).

**An attempt for hosts that was not kept.** A host whose routers all lacked a controller also bound through one that had one. Dials then succeeded, and the simulation's other tests passed, apart from the expected failures, which were not run.
It did not help if the host's routers reached a minority, since they then report a controller. And in every full outage each host searched its other routers, with 4 connections in the first minute where it makes none.
Covering the minority needs a `Welcome` that says whether the router's controllers are current.
