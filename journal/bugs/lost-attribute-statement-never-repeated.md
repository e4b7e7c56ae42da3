# A host that missed one message kept a removed attribute

**Found by** a tester (a model), with real processes.

**How it showed.** A host's firewall dropped packets for 2 s and then reset its connections, while a caller lost an attribute. The stream that had presented it was never reset. So it was when the signing key rotated during a pause of the host.

**Cause.** Routers sent the statement once. The host dropped one whose key it did not know yet, and a rebind kept the egress's terminator, so nothing was checked again.

**Fix.** [Audits reconcile attributes](../withdrawals-as-state.md), a host audits after each bind, and an ingress repeats a loss until it is acknowledged.

**Tests.** `TestReconnectedHostLearnsOfLostAttribute` and `TestLostAttributeMessagesAreRepeated`.
