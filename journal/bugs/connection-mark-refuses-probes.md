# A connection mark just after NAT had probes refused

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** A firewall that set the connection mark at prerouting priority -99 left other machines without DNS.

**Cause.** The refusal at priority -98 knew a probe only by that mark.

**Fix.** It also knows a UDP probe by its zone. A TCP probe has no zone of its own, and remains affected.

**Test.** `TestUDPProbePassesFirewallThatSetsConnectionMarkAfterNAT`.
