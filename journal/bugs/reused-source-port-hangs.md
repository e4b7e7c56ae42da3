# A connect hung after a few thousand requests

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With a server that closes first, connects number 1,166, 2,714 and 3,140 of three runs got no answer for 15 s.

**Cause.** The kernel reused a source port whose endpoint in the tunnel's stack was in TIME_WAIT. gVisor passes such a SYN only to a listening endpoint, and the tunnel has a forwarder, so it dropped the SYN for up to 60 s.

**Fix.** The stack's TIME_WAIT lasts 0 s.

**Rejected.** Aborting the endpoint at the new SYN: that discards data which the relay has not read yet.

**Test.** `TestSourcePortIsReusableAfterServerClosedFirst`. `TestUploadAfterServersHalfCloseArrivesWhole` checks that the early end loses no data.

**Cost.** If a LAN loses the last ACK of such a connection, the device's repeated FIN gets a reset instead of an ACK. Both directions have been delivered by then.
