# SOCKS5 refused a service's address just after the grant

**Found by.** A model testing access and credentials.

**Symptom.** For up to 0.6 s after a policy was acknowledged, 7 of 8 first requests by IP address or host name failed. Those by the service's name did not.

**Cause.** The proxy knew addresses only from its watch, which hears of a change later than the writer does.

**Fix.** A request that the held services do not cover is tried again with a list that a controller has confirmed since.

**Test.** `TestServeSOCKS5`.

**Cost.** One lookup for each request to an unknown host, which delays its refusal by up to 2 s without a controller. A lookup is a local read, so a controller that is behind can still miss the grant.
