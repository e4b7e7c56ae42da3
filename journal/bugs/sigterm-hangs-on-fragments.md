# SIGTERM deadlocked a gateway that was receiving fragments

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With 50 datagrams of 2,000 bytes a second, the process was still there 45 s after SIGTERM.

**Cause.** The stack was closed before the device. gVisor's closed reassembler returns with its mutex held, so the second fragment blocked the reader of packets.

**Fix.** No packet is delivered to a closed stack.

**Test.** `TestFragmentsAfterCloseDoNotBlock`.

**Cost.** An uncontended mutex for each packet (not measured).
