# An upgrade stopped the writes of controllers whose objects were equal

**Found by** a model testing upgrades, from reading the store and then with real processes.

**How it showed.** v0.4.0 [dropped a conditional write](bug-conditional-write-lost-in-replay.md) at one controller, the operator applied it again, and a snapshot followed.
Every controller then held the same objects. After the upgrade they reported `diverged`, and writes stopped:

- at the activation of revision 2, if no identity had changed since;
- at the first conditional write, if nothing had changed since. One controller refused that write, which the others had acknowledged.

**Cause.** The repeat changed an object only at the controller that had dropped the write, so its index of the last change of that kind was greater.
Two rules assumed that those versions are equal. The activation copied the identities' version into the hashed state, and a proposer lowered `expected_index` to its own last change.

**Fix.** The activation records the index before its own entry, which separates the same keys. After it, `expected_index` is not lowered, because only a v0.4.0 member needs that.

**What remains.** The second case can still occur between the upgrade of the first controller and the activation. Without the lowering, any v0.4.0 member could drop the write,
and a proposer cannot know a peer's versions. Any change to the configuration before the upgrade prevents it.

A model reviewing the fix showed it after the activation too, in 2 of 3 runs, with an `expected_index` from between the dropped write and its repeat. The same change prevents that.
No fix was attempted: raising every version at the activation would refuse each condition that spans it. `TestKnownIssueActivatedMembersJudgeAnIndexBeforeTheRepeatDifferently` shows it.

**Tests.** `TestActivationKeepsTheHashesOfEqualObjectsEqual` and `TestActivatedMembersAcceptACurrentExpectedIndex`. `TestKnownIssueMembersBeforeTheActivationJudgeAConditionDifferently` shows the remainder.

**Cost.** None.
