# A saved ruleset did not load at boot

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** On a forwarding machine with a bridge, `nft` refused the whole saved file, so the machine booted without its firewall.

**Cause.** The rule that passes bridged frames matched the index of the bridge, which does not exist yet at boot.

**Fix.** It matches the name.

**Test.** `TestSavedRulesetLoadsBeforeBridgeExists`.
