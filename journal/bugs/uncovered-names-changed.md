# The tunnel broke uncovered names

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** On a LAN's own name server, devices got 0 of 10 answers. A signed update no longer verified. A paused tunnel stopped all lookups. By reading, a zone transfer ended after its first message.

**Cause.** Incoming queries were translated to the device although the machine did not forward. Queries were packed anew. The redirection lasted as long as the process. A query had one reply.

**Fix.** Other machines' queries are redirected only while the machine forwards. The received bytes are forwarded. The redirection needs a lease of 4 s, which an empty datagram renews. A redirected TCP connection or a zone transfer has its own connection to the server.

**Test.** `TestUpdateIsForwardedByteForByte`, `TestZoneTransferArrivesWhole`, `TestSecondOrPausedTunnelKeepsNamesRight` and `TestTunnelLeavesLocalNameServerToLAN`.

**Cost.** An idle tunnel sends itself one datagram a second. A gateway that forwards still asks the name server from its own address.
