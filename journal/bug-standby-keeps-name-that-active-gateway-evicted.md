# A standby kept a name that the active gateway had evicted

**Found by.** A model reviewing [the signed broadcasts](bug-broadcast-redirects-kept-address.md).

**Symptom.** A standby served 250 names of a `/23` range. The devices returned to the other gateway, which evicted most of them for 200 new names.
After the next failover about 20 new addresses reached another service's server, and about 45 were refused.

**Cause.** A name that a client had used at a standby became its own assignment, and no announcement displaced one. Only a full table evicts: 65,536 names in the default range.

**Fix.** An assignment that was copied from an announcement is marked, also in the file. Once an announcement contradicts it, the address is refused until the table evicts that mark, and the name's next address is the gateway's own choice.
A gateway also remembers that its standby holds one of its addresses, and reuses it last.
Announcements now include the listed names that were answered, and count for names that the standby does not cover: either can take an evicted name's address.

**Rejected.** Following the newer announcement: a device may hold the address for either name, and an identity could redirect an address that it had announced first.

**Tests.** `TestStandbyRefusesUsedAddressThatActiveGatewayReassigned`, `TestListedNameReplacesEvictedNameAtStandby` and `TestUncoveredNameReplacesEvictedNameAtStandby`.
With real processes, 21 of 200 addresses reached the wrong server and 46 were refused before; none did and 58 were refused afterwards.

**Cost.** Those refusals (`TestKnownIssueStandbyRefusesUsedAddressAfterItsReuse`). Broadcasts show the answered listed names to the link, and their repetition takes longer.
An identity that announces a wildcard's name before its first query can have that one address refused, also at the active gateway.

**Still open.** A standby that misses the broadcast of a reuse keeps the former name until the repetition (`TestKnownIssueStandbyThatMissedReuseKeepsFormerName`): it has heard the same as if nothing had changed.
Two gateways that choose one address before they hear each other keep their own names for it (`TestKnownIssueGatewaysThatMissedEachOtherKeepDifferentNames`).
They could refuse it once they have heard, but then any identity could end every wildcard's address at the active gateway. That was not built.
