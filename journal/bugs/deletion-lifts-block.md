# A deletion lifted a person's block

**Found by** a model testing the operator's tools, and a review of the documented limits. `apply --prune` with a renamed provider unblocked a listed identity. Deleting or omitting a blocked person's identities let them enroll again.

**Cause.** Only identities hold a block, and a provider's deletion removed them before the puts.

**Fix.** After a ReadIndex the controller refuses a transaction that deletes a blocked person's last identity while the issuer stays trusted, or that lists an identity of a provider which it deletes. A separate record of blocked subjects would differ from the state of v0.4.0 members.

**Test.** `TestNoDeletionLiftsABlock`, `TestConcurrentDeletionsKeepABlock`.

**Cost.** One more ReadIndex and pass for such writes. A deletion of a blocked staff identity carries `expected_index`, so a concurrent write can fail it with `CONFLICT`. That of an unblocked one does not, because a revocation must not fail under load. From [revision 2](rules-that-v0.4.0-cannot-apply.md) the log repeats the check, and neither needs the condition.
