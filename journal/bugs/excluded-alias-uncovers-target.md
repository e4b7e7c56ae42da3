# A lookup of the OIDC provider uncovered a name

**Found by.** A model testing the connectors under systemd-resolved.

**Symptom.** The provider's name was an alias of a covered name. After one lookup of the provider, connections to the covered name left in clear for the record's TTL.

**Cause.** The reply for an excluded name passed unchanged, with the covered target's address, which systemd-resolved cached for the target. A router's or a controller's name did the same.

**Fix.** If a covered name is among the targets, the reply has only the final records, under the excluded name and with the chain's lowest TTL.

**Test.** `TestAliasOfExcludedNameRevealsNoCoveredAddress`. `TestNodeNameThatBecomesAliasExposesNoCoveredName` had expected the unchanged reply, and now compares the records.

**Cost.** A client that validates DNSSEC itself refuses such a reply, as it does any other that the tunnel rewrites.
