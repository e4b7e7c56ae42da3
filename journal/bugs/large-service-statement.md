# A removed port stayed open if its service had very many addresses

**Found by** a model reading the code.

**How it showed.** A test reproduced it with 256 names of 253 bytes and 256 ports: a host whose router reached no controller kept a removed port.

**Cause.** The ingress dropped a service statement that fitted no frame.

**Fix.** It sends such a statement in fragments. The host acknowledges the last one only if it has them all.

**Test.** `TestStatementThatFitsNoFrameReachesHost`.

**Cost.** One new protobuf message, which a host of v0.4.0 ignores. A listener holds at most 32 partial statements.
