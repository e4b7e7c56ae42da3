# With no controller, a client moved to a standby that had none either

**Found by:** a tester (a model), in a recorded history and then on real processes.

**Symptom:** With every controller down, one dial to an unknown host moved the client to its standby. Only the old ingress had the tickets of named hosts, so the next dial to a host that had just worked waited 1 to 7 s.

**Cause:** The failed request degraded only the router that it had been sent to. The standby stayed healthy, because nothing had been asked of it.

**Fix:** While the ingress lacks a controller that the device needs, every router without one is degraded. The client therefore stays, and keeps looking for a router that has one. It still leaves an ingress that is stalled, slow, draining or isolated, and a search still finds a router that has the ticket.

**Rejected:** Refusing the move alone. The healthy standby would then end the attempts at further routers.

**Test:** `TestClientDoesNotMoveToStandbyWithoutController`. `TestClientLeavesIngressWithNoLinkForRouterWithNoController` required the needless move as its setup, and now cuts the links of the router at which the client has stayed.
