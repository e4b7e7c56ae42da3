# One identity received another's late UDP replies

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** One identity's tunnel stopped with 400 requests outstanding, and another identity opened 400 flows. It received 12 to 14 of the 800 replies to the first.

**Cause.** The host freed a flow's local port when the flow ended, and the kernel gave it to the next socket.

**Fix.** `portLeases` keeps each pair of a local port and a server for its identity until 2 minutes after the last datagram, however the flow ends. A socket that gets a leased port is closed unread. An identity with two thirds of the free ports reuses its own, so short flows cannot lease every port. Terminators share the code.

**Rejected.** Keeping the socket open for 2 minutes: it would hold a file descriptor for each ended flow.

**Test.** `TestPortOfEndedFlowGoesToNoOtherCaller` fails without the fix. `TestCallerAtItsShareReusesOwnPorts` and `TestPortLeaseExpiresAfterLastDatagram` cover the bounds.

**Cost.** One more mutex and clock reading for each datagram (not measured). One identity holds at most 18,667 flows to one server, where it could hold 28,000. The leases are in memory, so a host that restarts within a server's reply time can still reuse a port.
