# A block without cluster time undid a later unblock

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

**Test.** `TestUndatedBlockIsOrderedByItsDecision`. **Cost.** One field in `blocks.json`, present only in an undated block.

A model reviewing upgrades found that v0.4.0 exits with `unknown field "decidedAt"` on that file, so a controller cannot return to it until the block is dated.
No fix was attempted: without the field, a restart of the process would lose the block's age. `TestKnownIssueUndatedBlockPreventsAReturnToAnEarlierRelease` shows it.
