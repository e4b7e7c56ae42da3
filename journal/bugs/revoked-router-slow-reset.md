# A revoked router left its client waiting

**Found by** a model testing access control. With no other router allowed, the reset took 15 s for an egress and 60 s for a deleted ingress.

**Cause.** Both looked like an outage, from which the stream might resume.

**Fix.** A controller revokes a circuit whose host may use no router at all, where it had only detached it. A removed router sends each device `ROUTER_FORBIDDEN` before it disconnects. The first attempt sent that for each circuit, and failed in about 1 of 60 runs: it missed a stream that had already lost its circuit.

**Test.** `TestLossOfHostsLastRouterResetsStreamAtOnce`, `TestDeletedIngressResetsOnlyStreamsWithNoOtherRouter`, `TestRemovalOfIngressResetsStreamThatHasLostItsCircuit`.

**Cost.** A removed router, which already forwards nothing, disconnects its devices 100 ms later. A v0.4.0 client still waits 60 s.
