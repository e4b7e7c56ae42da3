Superseded by [the offline conversion](../offline-conversion.md).

# During the upgrade, a block of a renumbered identity holds at one release only (partly fixed)

**Found by** a model reviewing the upgrade, with real processes.

**How it showed.** v0.4.0 had [dropped a write](conditional-write-lost-in-replay.md) that created an identity, so the first upgraded controller gave each later identity another ID.
A `block` of one of those through that controller exited 0, but the four of v0.4.0 did not apply it, and the identity kept its stream and opened new ones.
A `block` through a controller of v0.4.0 worked there, and was gone after the last upgrade.

**Cause.** A block holds the name and the ID, so that it cannot hit a later identity of that name. A member with another numbering refuses it.

**Fix.** A controller that has `writes-in-doubt.txt` follows a committed block with a second one that holds only the names, until a revision is active and no member can run v0.4.0.
That write is conditional on a state in which each name still has the blocked ID, so it cannot hit a replacement or undo an unblock. If it fails, after at most eight conflicts, the controller logs a warning.

**Rejected.** Leaving the ID out of the first write. A controller that is behind, or a late commit, would then block a later identity of that name.

**What remains.** A block through a controller of v0.4.0 is still refused by the upgraded ones: v0.4.0 cannot be changed, and the replay must give its outcomes for a block of a replaced identity.
There is also no second write for a block that was reported as not committed, or at a controller without that file. Nor does the proposer learn whether v0.4.0 applied the second write,
which it refuses if a concurrent write changed only its own state.
In five runs, a renumbered identity lost its streams and could not dial by the end of the upgrade, blocked or not. It must enroll again.

**Tests.** `TestBlockOfRenumberedIdentityHoldsInBothNumberings`, `TestRepeatedBlockSkipsAReplacedIdentity`, `TestBlockSucceedsIfConcurrentWritesFailItsRepeat` and `TestBlockIsOneWriteWithoutARestoredWrite`.
`TestKnownIssueBlockOfRenumberedIdentityIsRefusedAfterTheUpgrade` shows the block through v0.4.0.

**Cost.** Only at such a controller during the upgrade: two more commits for each attempt.

## The first fix failed a block that held everywhere

**Found by** a model reviewing the fix, with real processes.

**How it showed.** Two clients created identities while releases were mixed. 19 of 20 `block` commands exited 1, and said that the block was not in force at the upgraded controllers. It was in force at all five.
Without the fix, all 20 commands of one run, 10 of them beside those clients, exited 0 and held at all five.

**Cause.** A failure of the second write was returned as `CONFLICT`, which also says that nothing has changed. Without `--controller` the command asks every controller, so each numbering commits its own ID, and no second write is needed.

**Fix.** That failure is only logged. So beside a steady flow of other writes, a block that reached no controller of v0.4.0 can still be confirmed and not hold there. `TestKnownIssueConcurrentWritesKeepBlockFromOtherNumbering` shows that. During the upgrade, omit `--controller`.
