# During the upgrade, a block of a renumbered identity holds at one release only (partly fixed)

**Found by** a model reviewing the upgrade, with real processes.

**How it showed.** v0.4.0 had [dropped a write](bug-conditional-write-lost-in-replay.md) that created an identity, so the first upgraded controller gave each later identity another ID.
A `block` of one of those through that controller exited 0, but the four of v0.4.0 did not apply it, and the identity kept its stream and opened new ones.
A `block` through a controller of v0.4.0 worked there, and was gone after the last upgrade.

**Cause.** A block holds the name and the ID, so that it cannot hit a later identity of that name. A member with another numbering refuses it.

**Fix.** A controller that has `writes-in-doubt.txt` follows a committed block with a second one that holds only the names, until a revision is active and no member can run v0.4.0.
That write is conditional on a state in which each name still has the blocked ID, so it cannot hit a replacement or undo an unblock. If it fails, after at most eight conflicts, the command fails with `CONFLICT`.

**Rejected.** Leaving the ID out of the first write. A controller that is behind, or a late commit, would then block a later identity of that name.

**What remains.** A block through a controller of v0.4.0 is still refused by the upgraded ones: v0.4.0 cannot be changed, and the replay must give its outcomes for a block of a replaced identity.
There is also no second write for a block that was reported as not committed, or at a controller without that file. Nor does the proposer learn whether v0.4.0 applied the second write,
which it refuses if a concurrent write changed only its own state.
In five runs, a renumbered identity lost its streams and could not dial by the end of the upgrade, blocked or not. It must enroll again.

**Tests.** `TestBlockOfRenumberedIdentityHoldsInBothNumberings`, `TestRepeatedBlockSkipsAReplacedIdentity`, `TestBlockIsNotConfirmedIfItsRepeatFails` and `TestBlockIsOneWriteWithoutARestoredWrite`.
`TestKnownIssueBlockOfRenumberedIdentityIsRefusedAfterTheUpgrade` shows the block through v0.4.0.

**Cost.** Only at such a controller during the upgrade: two more commits for each block, and a steady flow of other writes can make the command fail although the first write holds.
