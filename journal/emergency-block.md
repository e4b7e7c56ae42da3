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
