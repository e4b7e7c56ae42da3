# Blocks have IDs

**Problem.** A pending block may reach the log long after its decision, and an unblock lifted every block with an earlier cluster time. Two sides of a partition
disagree by up to 0.1% of its length, so an unblock could lift a later block, which loses a confirmed write. A block that spanned two reboots, or a delayed request,
was dated too late, and undid an unblock. [The earlier entry](bugs/undated-block-outlived-unblock.md) proves only that clocks cannot order them.

**Rule.** Each block has an ID. An identity lists the IDs that the log has committed or lifted. A listed ID never applies again, and any other does.
An unblock lifts the committed blocks, and names the pending ones that it can find.

## Choices

| Question | Choice | Why |
|---|---|---|
| A new field for the ID | No: `operation_id` | The v0.4.1 command already sends a random one, equal at every controller, so it gets the fix without an upgrade |
| Two lists, in force and lifted | One | A block that commits between an unblock's search and its commit is concurrent with it, so lifting it is a valid order |
| One list for the cluster | One for each identity | A caller that reuses an ID for another identity would have its block dropped silently |
| Who searches | The controller, in `Apply` | A program that applies `set_blocked` keeps working. The command asks the controllers that the majority does not reach, and applies again if they hold a block |
| Exit code with a silent controller | 4 only if no block was found | Exit 4 for every unblock during an outage would break scripts in the usual case, in which the silent controller holds a copy of the lifted block. The command warns instead. No answer can prove that a silent controller holds no other block, so no rule gives exit 4 to only the doubtful cases |
| Exit code if nothing is blocked | 0 | It is true, and a repeated unblock stays harmless |
| IDs for stored blocks, from a hash | No | One that was lifted before the upgrade has no record, and would return. Blocks without an ID keep the rule of times |
| Delete the dating of undated blocks | No | The block of a name must not apply to an identity that took the name later, and only a time can tell that. Blocks before revision 3 need it too |

A v0.4.1 controller can neither verify a signature over the ID nor read it from `blocks.json`, so a block gets one only once revision 3 is active. Routers treat blocks as opaque bytes.
The operator's proof gets a second signature over the ID. Without it, the stolen key of a removed controller could replay a lifted block under a new ID.

**A consequence that the first draft missed.** A starting controller learns of a committed block by its time. With IDs, a block may commit although its time is before the last unblock,
and that controller would have taken it for lifted. The store now keeps an identity's two times in the order of the log.

## Cost

Eight bytes for each block, at most 1,024 for an identity. An unblock takes one more round of calls, and 0.9 s if a controller is silent.
A block that no reachable controller has heard of survives an unblock, and needs a second one. A `Block` request with no ID, `prepare` or `decided_ms` is refused.

## The bound of 1,024

A copy of a block applies again after 1,024 later blocks of its identity, which `TestKnownIssueCopyOfForgottenBlockAppliesAgain` shows. No bounded state avoids both errors. IDs are random, and a controller may hold one for as long as it is cut off,
so two histories with different sets of IDs must share a state, and a copy from one of them is a new block in the other. A Bloom filter, or a floor on the times of forgotten blocks, would drop a confirmed block instead, which gives access silently.
An unbounded list would let a helpdesk grow one identity, which every write of it copies, past the size of a frame.

## A block of a name, and a deletion

Clocks order the block of a name with a deletion of that name. The first version compared them exactly, and so could drop a confirmed block. It rejected a margin because that "only moves the error".
That is true, and was the wrong conclusion: the two errors are not alike. A dropped block gives access silently, and a block of a replacement shows in `get identities` and ends with `unblock`.

| Option | Result |
|---|---|
| A deletion voids only the blocks whose IDs it has seen, as an unblock does | Not built. A replacement enrolled hours after a block that the majority had not heard of would be blocked when the partition heals. |
| **A deletion voids only a block that it certainly follows** | Without quorum the block of a name is dated 100 ms and 0.125% of the lease's age later. No format changes, because the margin is in `decided_ms`. |

With no message between the sides, "block, then replace" and "replace, then block" differ only in the clocks, so some window must get one answer for both. After an hour's partition it is 4.6 s, plus the actual drift.
A forward step of cluster time on the majority's side during the partition is outside that bound. `TestDeletionVoidsOnlyABlockThatItCertainlyFollows` dropped the block at leads of 0 and 3.6 s before.
