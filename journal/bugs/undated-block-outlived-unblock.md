# A block without cluster time undid a later unblock

Superseded by [Blocks have IDs](../block-ids.md): times no longer order a block with an unblock.

**Found by** a model testing access and revocation.

**How it showed.** A controller rebooted in a partition, and took a `block`. The majority then committed an `unblock`. When the partition healed, the identity was blocked again.

**Cause.** The controller had no cluster time, and dated the block when it got one. A peer that received the undated block did the same.

**Fix.** An undated block records the boot clock, and travels between controllers with its age. Whoever first has cluster time dates it back to the decision.
It is committed only once it has a date. It no longer replaces a dated block of the same identity, whose date may be the later one.

**Rejected.** Taking the date from the command would let a caller choose one that no unblock passes.

**What remains.** A second reboot before the controller has cluster time dates the block at that start, which errs toward denial.
A block and an unblock on two sides of a partition are ordered only as well as the sides' cluster times agree, which is 0.1% of the partition's length.
Neither can be removed. No message crosses the partition, so only clocks order the two decisions. A margin in favor of the block lets it undo a later unblock instead.
Across a reboot only the wall clock counts time, and one that steps forward would date a block before an unblock that it followed.
`TestKnownIssueSecondRebootLetsABlockOutliveAnUnblock` and `TestKnownIssueDriftLetsAnUnblockLiftALaterBlock` show them.

**Test.** `TestUndatedBlockIsOrderedByItsDecision`.

**Rejected too.** An unblock could take a date beyond the clocks' uncertainty, and wait until it has passed everywhere. That uncertainty grows with the partition, by 86 s in a day, and a write must end within 1 s.

## A return to v0.4.0

**Found by** a model reviewing upgrades. The time was a field in `blocks.json`, and v0.4.0 exited with `unknown field "decidedAt"`.

**Fix.** A copy of each undated block, with that field, is in `undated-blocks.json`, which is written first. `TestUndatedBlockKeepsItsTimeOutsideTheFileOfEarlierReleases` shows it.

**Rejected.** Omitting the field until the activation would lose the block's age at each restart of the process.

**Cost.** One more file, and two more syncs for each save, while a block is undated.

A run of `TestRestoreKeepsThePendingBlocksOfEveryReachableController` then failed once: a save outlived its closed controller, and logged an error after the test had ended.
A stop now waits up to 400 ms for a save in progress, and logs no failure of it.
