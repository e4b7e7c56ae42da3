# `cluster remove` removed the only voter

**Found by.** Models testing the replicated log and the operator's tools.

**Symptom.** After a restore, or beside an added controller that had not started, the removal of the only voter committed. Routers and clients then distrusted the only running controller. Two concurrent removals had the same effect.

**Cause.** The check refused only if some remaining voter was unreachable, so zero remaining voters passed. It also ran before the proposal, and nothing bound the transaction to what it had seen.

**Fix.** A removal needs a remaining voter. The transaction puts each voter that the check counted, unchanged and with its ID, so the log refuses it if one of them is gone.

**Rejected.** A new rule in the state machine, which a released controller would not apply. `expected_index`, which any unrelated write would break.

**Tests.** `TestOnlyVoterCannotBeRemoved`, `TestConcurrentRemovalsLeaveAVoter`.

**Cost.** The second of two concurrent removals gets `CONFLICT`, even if it would have been safe.
