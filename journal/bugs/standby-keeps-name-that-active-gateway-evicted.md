# A standby kept a name that the active gateway had evicted

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model reviewing [the signed broadcasts](broadcast-redirects-kept-address.md).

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

**Failed attempts for the missed reuse.** A standby served no claim once it held a full table's worth, because only then can an address be reused. That ended the wrong server, but every failover of a full table refused the wildcards' addresses,
and any identity could cause that state (`TestStandbyHoldsAllNamesOfActiveGateway`, `TestSenderOfAnnouncementsDisplacesOnlyItsOwn` and three more failed).
A gateway that held back its last evicted addresses, three quarters of a table, only postponed the reuse: 14 of 128 new addresses meant a former name instead of 48, and the standby's outdated claim still waits for the one broadcast.

**Failed attempt for two choices of one address.** A gateway gave up its own choice at a contradicting announcement, once for each name, as it does a copied one. That ended the wrong server once they had heard each other.
But any identity's datagram then ended a kept address for good, also at a gateway without a standby (`TestAnnouncementsDisplaceNoAssignment` and `TestSenderOfAnnouncementsDisplacesOnlyItsOwn` failed).
The two datagrams differ only in their signer, so this needs a setting that names the gateways. Before they hear each other, no rule at the receiver can help.
