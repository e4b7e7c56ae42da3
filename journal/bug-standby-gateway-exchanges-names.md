# A standby gateway exchanged two listed names' addresses

**Found by.** A model testing the tunnel.

**Symptom.** Two printers' names had the same hash. A gateway that ran while they were created, and a standby that started later, gave them opposite addresses, so after a failover a job reached the other printer.

**Cause.** The name that came first kept the address, and the other took the next free one. That order is each gateway's own history.

**Fix.** Listed names get their addresses by a function of the set of names: an address that two choose goes to neither, and both try the next part of their hash.
The address that a name leaves goes on meaning it, is saved and is announced. A standby that has not heard of it refuses it.

**Rejected.** Letting the first name in byte order win: the address that devices have kept for the other would then mean the winner.

**Test.** `TestListedNamesGetSameAddressesInAnyOrder`.

**Cost.** After an upgrade, colliding names get new addresses, and keep their old ones too. A standby of v0.4.0 differs for those names.

**Still open.** An unlisted name can hold the address of a name that is listed later. The active gateway must keep it, and a standby that starts afterwards gives it to the listed name before it hears any announcement.
Following the announcement would let any device of the LAN redirect a listed name (`TestKnownIssueLateStandbyGivesWildcardNamesAddressToListedName`).
