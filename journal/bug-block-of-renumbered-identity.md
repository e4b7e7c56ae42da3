# During the upgrade, a block of a renumbered identity holds at one release only (open)

**Found by** a model reviewing the upgrade, with real processes.

**How it showed.** v0.4.0 had [dropped a write](bug-conditional-write-lost-in-replay.md) that created an identity, so the first upgraded controller gave each later identity another ID.
A `block` of one of those through that controller exited 0, but the four of v0.4.0 did not apply it, and the identity kept its stream and opened new ones.
A `block` through a controller of v0.4.0 worked there, and was gone after the last upgrade.

**Cause.** A block holds the name and the ID, so that it cannot hit a later identity of that name. A member with another numbering refuses it.

**Why it is open.** No fix was attempted. v0.4.0 cannot be changed, and the replay must give its outcomes for a block of a replaced identity.
In five runs, a renumbered identity lost its streams and could not dial by the end of the upgrade, blocked or not. It must enroll again.

**Test.** `TestKnownIssueBlockOfRenumberedIdentityIsRefusedAfterTheUpgrade`.
