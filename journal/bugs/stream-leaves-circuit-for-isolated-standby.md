# A stream left its circuit for a standby that had no link either

**Found by** a recorded load on real processes, with both limits at 10 s. Every controller was dead from 6 to 35 s, and every transit router from 13 to 23 s.
Most streams carried data again at 23.5 s. Those of two clients that had changed their ingress twice at 13 to 15 s waited until 37 s, just after the controllers returned.

**A wrong guess.** The checker reported only an idle stream to a router's own terminator, so the router's host was suspected. The record showed the same stall on those clients' other services, and on busy streams.

**Cause.** It was traced in the simulation, since the record has no frames. The ingress and the standby lose their links together, and the ingress reports that first. The client adopts the standby, whose cache still offers the listener.
It closes the stream's circuit, and sends a resumption that cannot arrive. When the links return, the token and the ticket's pass have expired, so the egresses refuse the open and the client can ask for no other circuit.
The first circuit would have needed neither. With the default limits, every controller must be down for at least 5 minutes before the links return.

**Fix.** A stream leaves a router that reports no link, for an ingress that has no controller, only after the listener has answered a probe from that ingress. The same rule already applied to an ingress that a search had chosen.

**Test.** `TestStreamKeepsCircuitWhileIngressAndStandbyHaveNoLink` failed in 3 of its 10 cases. A sweep of 108 timings, loads and seeds stalled in the same 16 before the fix and with v0.4.1, and in none after it.

**Cost.** Such a move takes one more round trip to the listener: 470 ms in place of 425 in `TestStreamMovesToStandbyWithLinksAndNoController`. A move to an ingress that has a controller is unchanged.

**What remains.** A stream whose ingress has died, or is silent, has no circuit to keep. If its resumption does not arrive before the token expires, it waits for a controller.

**A second report of the same run was no stall.** A connection to a local proxy waited 10 s for its first byte. The proxy had accepted it after both limits had passed, and was still dialing, so it had no circuit.
