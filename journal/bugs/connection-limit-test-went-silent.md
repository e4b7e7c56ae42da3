# The test of the connection limit let its connections time out

**Found by** a model fixing consensus, on a machine at a load of 370: `TestConnectionsOfOneIdentityAreLimited` saw connection 257 stay open.

**Cause.** The test was wrong. Its devices sent no keepalive, so the router dropped the first ones if 256 handshakes took over 16 s, and the limit was not reached. A delay of 70 ms after each handshake gave the same failure.

**Fix.** The devices ping. With that delay the test then passed. Its limit, timeout and assertions are unchanged.
