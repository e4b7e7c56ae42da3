# Lifting an emergency block

**Problem.** A minority holds a block that is not in the log. A controller may return with it long after another has committed it
and an admin has lifted it. It must not block the identity again. Yet a block must not be lost to an unblock that came before it.

| Rule for "this block was lifted" | Fault |
|---|---|
| The identity is not blocked in committed state | Also true of every block that has yet to commit |
| An unblock has a higher log index than the blocking controller had | An isolated controller's index is old, so an earlier unblock on the majority's side cancels a later block |
| The log keeps the IDs of committed blocks | Correct, but grows forever |
| An unblock has a later cluster time | Depends on the two sides' cluster time, which differs by drift only |

The index rule was implemented first, and replaced when the counterexample came up. With the time rule the store keeps one number for
each unblocked identity, and applies the same comparison, so a late commit is a no-op. A controller with no cluster time stamps
its block when it learns the time, which errs toward denial.

A pending block ends only when its own controller's write of it commits. Ending it when the local state shows the identity as
blocked would lose it on a stale controller that has missed an unblock.

## Revision: the block is a write

Directed tests found four faults with one cause: the block was a note that controllers passed around, and not a write. It had no actor, so
a deleted admin's blocks were committed when an isolated controller returned. It was in no backup, it reported no `region_durable`, and a
returning majority served for up to 500 ms before a peer's next offer arrived. A blocked admin that retried `unblock` on itself won that race.

**Actor.** The block carries the actor's ID and key, and commits as that actor's transaction. The first sketch kept one block for each
identity, the latest. A deleted admin could then replace a valid block with one that the log refuses, so the key is now identity and actor.
The price of the check: a valid block is lost if its actor is removed before it commits. Judging the actor as of the block's time was
rejected, because that time comes from the isolated controller, and the store keeps no history.

**Settling without writing.** Routers carry blocks too, and cannot commit them, so the last paragraph above no longer suffices. The store
now keeps the time of the latest committed block (`blocked_ms`). A stale controller whose state says "blocked" thus still tells an older
block from a newer one. "Refused" is a dry run of the block's own transaction, so there is no second copy of the log's rules. It counts only from the
index at which the block was accepted, or a lagging controller would refuse the block of an admin that it has not heard of.
A block with no cluster time is never given to a router: a replay would be dated afresh each time, and no unblock could end it.

**Returning controllers.**

| Option | Verdict |
|---|---|
| Offer blocks more often | Narrows the race and does not close it |
| Put pending blocks in Raft's votes | Covers writes only, and a restarted controller serves logins before any election |
| Wait for every peer | One dead peer would stop all service |
| Ask every peer once, for at most 0.9 s | Chosen |

The first design asked only at the start. That leaves controllers that were cut off and never restarted, so a write also waits for one
exchange after each loss of quorum. The request's own check of quorum is not enough to trigger it: a write that arrives without quorum
waits for a leader, and commits. It therefore does a read index first, then the exchange, and then authenticates again. With either
exchange removed, its test failed 3 runs of 3. A peer that stays unreachable is a partition, which only the routers' relay can bridge. The log also
refuses an actor that unblocks itself: that actor is not blocked in committed state, so the write could only cancel a pending block.

**Backups.** The CLI takes the snapshot from the controller with the greatest index, which in a partition is the one that lacks the
block. Blocks are therefore sections that precede the snapshot, and the client concatenates one from each controller that has any.
A backup with none is a plain snapshot, as in v0.2.0.
