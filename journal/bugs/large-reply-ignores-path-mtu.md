# A large DNS reply did not pass a smaller MTU

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** A device behind a link with MTU 1280 got no reply of 1400 bytes, in 5 attempts.

**Cause.** From the code: the router's ICMP error is outside the zone of the reply, so it matches no entry, and the socket does not learn the path MTU.

**Fix.** IPv4 replies have no DF flag.

**Failed attempt for IPv6.** With `IPV6_MTU` at 1280, Linux fragments a datagram only if it exceeds the route's MTU too: one of 1398 bytes left whole. `TestKnownIssueLargeIPv6ReplyMissesLinkWithSmallerMTU` shows what remains.

**Test.** `TestLargeIPv4ReplyPassesLinkWithSmallerMTU`.
