# A deletion lifted a person's block

**Found by** a model testing the operator's tools, and a review of the documented limits. `apply --prune` with a renamed provider unblocked a listed identity. Deleting or omitting a blocked person's identities let them enroll again.

**Cause.** Only identities hold a block, and a provider's deletion removed them before the puts.

**Fix.** After a ReadIndex the controller refuses a transaction that deletes a blocked person's last identity while the issuer stays trusted, or that lists an identity of a provider which it deletes. A separate record of blocked subjects would differ from the state of v0.4.0 members.

**Test.** `TestNoDeletionLiftsABlock`.

**Cost.** One more ReadIndex and pass for such writes. The check is not atomic with a block or a deletion that commits at the same moment.
