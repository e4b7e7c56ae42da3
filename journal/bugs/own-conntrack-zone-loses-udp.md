# A ruleset with the same conntrack zone lost its UDP

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** A gateway that put its own flows in zone 309 forwarded no UDP, on any port.

**Cause.** The rules that translate queries and drop probes matched only the protocol and the zone.

**Fix.** Those chains first pass every datagram that is not for the port of a name server. A datagram to such a port that is in one of these zones is still taken.

**Test.** `TestOtherRulesetMayUseConntrackZonesOfTunnel`.
