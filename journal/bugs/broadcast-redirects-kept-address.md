# A LAN device's broadcasts made a kept address mean another name

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model reviewing the fixes of `tunnel`.

**Symptom.** A scanner kept a wildcard name's address across a restart of its gateway. Another device broadcast 200 names and used their addresses, and then announced the scanner's address for another name.
The scanner's job reached another server. At a standby, one datagram sufficed.

**Cause.** An announced name that a client used was charged to the same source as the saved names, and so evicted them. Among announcements, the last one won, whoever had sent it.

**Fix.** An announcement is charged to its datagram's source address, before and after its first use. It replaces only that sender's.

**Test.** `TestSenderOfAnnouncementsDisplacesOnlyItsOwn`.

**That was not enough.** A device that broadcast first, or forged the gateway's source address, still chose the name, and could make a new standby refuse a listed name's address. The socket accepted datagrams from every interface.
The reviewer also read that a restarted gateway was silent until its first query, and that a standby held half as many names as a gateway assigns.

**Second fix.** A datagram carries the gateway's certificates and its signature over the lines, the source address and a sequence number. A standby reads it only from an attached private subnet, on that subnet's interface, and verifies at most 200 a second.
Entries belong to the signing identity. The gateway saves the addresses that it broadcasts from. Announced names may fill a whole table, and are evicted only when the range runs short.

**Tests.** `TestForgedAnnouncementsAreIgnored`, `TestAnnouncementIsReplacedOnlyByItsSignersNewerOne`, `TestAnnouncementsAreReadOnlyFromPrivateLinks`, `TestRestartedGatewayKeepsItsAnnouncementSources` and `TestStandbyHoldsAllNamesOfActiveGateway`.

**Cost.** A full datagram needs two IP fragments, and shows the gateway's certificate to the link. On a LAN without RFC 1918 addresses, under a flood, or while a restarted gateway's clock is behind its last run's, a standby learns names only from queries, as in v0.4.0.

**Rejected.** Removing the broadcast: a late standby would again give a colliding address to the wrong name, and in v0.4.0 too a device that can query a standby can occupy an address there.

**Third fix.** Nothing says which identities are gateways, so the holder of any identity's key could still announce first, and keep the address. The missing rule: an announcement is one identity's claim, which replaces no other's,
and an address means a name only while all of its claims agree. That had been rejected because a sender could evict its own entry and announce it again, which no longer matters now that each identity's claim is kept.
A new standby also accepted a recorded datagram. It now ignores one whose sequence, which is the sender's time, precedes its own start.

**Tests.** `TestAddressThatIdentitiesAnnounceDifferentlyIsRefused` and `TestNewStandbyIgnoresAnnouncementFromBeforeItsStart`.

**Cost.** Any identity can make a standby refuse a wildcard's address, as v0.4.0 always did. A new standby ignores a gateway for as long as that one's clock is behind, and accepts a copy as old as it is ahead.
A challenge would need no clock, but is one more exchange to lose.

**Why the broadcast stays.** Without it a standby refuses every kept address of a wildcard, and gives those addresses to new names: with 1,000 of each in the default range, about 8 are expected to reach the wrong server, with no attacker.

**Still open.** An identity chooses the name of an address for which the standby has heard no other (`TestKnownIssueUncontradictedAnnouncementOfOtherIdentityChoosesName`), as a query for a name with that hash does in every release.
It can make a standby in its first run refuse a listed name's address (`TestKnownIssueAnnouncementOfOtherIdentityRefusesListedAddress`). The active gateway sends the same datagram in [a real collision](standby-gateway-exchanges-names.md),
where ignoring it means the wrong server. Both need a setting that names the gateways.

**Failed attempt.** A standby served a claim only within 1,024 addresses of its name's hash. Of 2,000 forged names for one address, 14 were still served, so a forger with a choice of names still succeeds.
A gateway whose range is full of claims takes an address far from the hash: after 100,000 names in a `/19`, its peer refused 174 of its 200 new addresses instead of none. It was not kept.
