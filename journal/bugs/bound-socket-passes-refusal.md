# With both processes dead, a bound socket reached the LAN's name server

**Found by** a model, from reading the refusal.

**Symptom.** After both processes had ended, a socket that was bound to an interface got a covered name's public address from a name server on that link.

**Cause.** The refusal is a mark and a routing rule. When a rule refuses a bound socket, IPv4 assumes that the destination is on its link.

**Fix.** An IPsec policy blocks that mark, and the kernel consults it after that route. Like the rule, it ends with the boot, so a saved ruleset stays harmless. A `drop` in the table would not be.

**Cost.** With any outbound policy, the kernel looks for one at each route lookup, which was not measured. A kernel without IPsec keeps the bug.

**Not used for covered addresses.** After `nft flush ruleset` nothing sets a mark, so policies would have to list the exemptions. A policy that allows them would override the machine's own IPsec.
`TestKnownIssueFlushedRulesetLetsBoundSocketSendInClear` shows what remains.

**Test.** `TestBoundSocketIsRefusedAfterBothProcessesEnd`.
