# Another protocol on UDP port 53 lost datagrams

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** A flow with the header of the data channel of OpenVPN (a mock) lost 256 consecutive datagrams.

**Cause.** Each datagram is judged by itself, and four header bytes sufficed to make it a query.

**Fix.** A query also needs under 256 authority and additional records, and an uncompressed first label. That is 18 more bits, so random bytes behind such a header still match once in 262,144 times.

**Test.** `TestOtherProtocolOnUDPPort53PassesUnchanged`.
