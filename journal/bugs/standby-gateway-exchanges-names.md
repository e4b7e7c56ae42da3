# A standby gateway exchanged two listed names' addresses

Superseded by [one allocator for each address](../gateway-names.md).

**Found by.** A model testing the tunnel.

**Symptom.** Two printers' names had the same hash. A gateway that ran while they were created, and a standby that started later, gave them opposite addresses, so after a failover a job reached the other printer.

**Cause.** The name that came first kept the address, and the other took the next free one. That order is each gateway's own history.

**Fix.** Listed names get their addresses by a function of the set of names: an address that two choose goes to neither, and both try the next part of their hash.
The address that a name leaves goes on meaning it, is saved and is announced. A standby that has not heard of it refuses it.

**Rejected.** Letting the first name in byte order win: the address that devices have kept for the other would then mean the winner.

**Test.** `TestListedNamesGetSameAddressesInAnyOrder`.

**Cost.** After an upgrade, colliding names get new addresses, and keep their old ones too. A standby of v0.4.0 differs for those names.

**A second case.** An unlisted name can hold the address of a name that is listed later. The active gateway must keep it, and a standby that started afterwards gave it to the listed name.
Now an announcement of that address moves the listed name as at the active gateway, unless a client has used it here or its address is from an earlier run. The address then means neither name (`TestLateStandbyMovesListedNameFromAnnouncedAddress`).
Its cost: an announcement that another identity of the cluster signs can make a standby in its first run refuse a listed name's address.

**Still open.** That standby refuses the unlisted name's address (`TestKnownIssueLateStandbyRefusesWildcardNamesAddress`), because following the announcement would let any enrolled device of the LAN redirect a listed name.
One that has not heard the announcement in its first run still gives the address to the listed name (`TestKnownIssueStandbyWithoutAnnouncementGivesWildcardNamesAddressToListedName`).
That standby has seen the same as one whose active gateway gave the address to the listed name, so it is wrong for one of the two unless it refuses every listed name.
Separate ranges for listed and unlisted names would change the addresses that standbys of v0.4.0 derive, and a name that is no longer listed could still hold a new one's.

**Failed attempt.** A standby refused a listed name's new address until a client had asked for the name or a gateway had announced it. That ended the wrong server.
But a standby that starts after the active gateway has died, or hears no broadcast, then refused the kept address of every listed name (`TestStandbyGatewayKnowsExactNames` failed), which is the case that a standby exists for. It was not kept.
