# The tunnel changed another program's mark, and deleted its rule

**Found by** a tester (a model), as regressions of the fixes for [a reverse path rule](reverse-path-rule-drops-tunnels-replies.md), a strict reverse path filter, [a LAN's guard](lan-guard-overrides-policy-routes.md) and [a new LAN](stopped-tunnel-blocks-new-lan.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A gateway with `ip rule fwmark 2` sent the overlay's replies out of its default route, in clear. | Every packet from the device gained a bit, so a rule without a mask no longer matched. | Only an unmarked packet gets it. A firewall that marks replies and also checks their reverse path can still drop them. | `TestRepliesOfTunnelKeepAnotherProgramsMark` |
| A start deleted `wg-quick`'s `suppress_prefixlength` rule. | It can get the priority of an earlier release's equal rule. | It gets that priority only beside another program's rule with the next one, and then stays. | `TestTunnelKeepsRuleOfVPNThatResemblesItsOwn` |
| Beside a stopped tunnel, a machine that had left a covered LAN reached no name server there. | That LAN's guard stayed, and its table has no exemptions. | The guard goes once the tunnel's main table blocks the prefix. | `TestStoppedTunnelDeletesGuardOfFormerLANOnceItIsBlocked` |
| With `rp_filter=1`, a swap of two uplinks stopped the gateway's own DNS, also after a restart. | The rule that admits a policy route's replies stayed although its table had left that link. | Such a rule is deleted. | `TestStrictReversePathFilterAdmitsRepliesOfPolicyRoute` |
