Superseded by [the offline conversion](../offline-conversion.md).

# An upgrade stopped the writes of controllers whose objects were equal

**Found by** a model testing upgrades, from reading the store and then with real processes.

**How it showed.** v0.4.0 [dropped a conditional write](conditional-write-lost-in-replay.md) at one controller, the operator applied it again, and a snapshot followed.
Every controller then held the same objects. After the upgrade they reported `diverged`, and writes stopped:

- at the activation of revision 2, if no identity had changed since;
- at the first conditional write, if nothing had changed since. One controller refused that write, which the others had acknowledged.

**Cause.** The repeat changed an object only at the controller that had dropped the write, so its index of the last change of that kind was greater.
Two rules assumed that those versions are equal. The activation copied the identities' version into the hashed state, and a proposer lowered `expected_index` to its own last change.

**Fix.** The activation records the index before its own entry, which separates the same keys.
The proposer of a conditional write judges the condition up to its own index, and proposes that index. The log then judges only later changes, about which members with equal objects agree.
A v0.4.0 member may refuse an index that follows its last applied transaction, so until the activation the proposer commits an empty transaction first, and proposes its index.

**Failed attempt.** The first fix only stopped the lowering at the activation. The second case remained before it, and a model reviewing the fix showed it afterwards too, with an `expected_index` from between the dropped write and its repeat.

**Rejected.** Raising every version at the activation refuses each condition that spans it, and does nothing for a mixed cluster.
The index of the proposer's last applied transaction needs no extra write, but the repeat of a deletion is refused where the first one applied, so that index can be too low as well.

**What remains.** A write that a v0.4.0 controller proposes has the caller's index. Two members of that release already judge it differently, so no later one can agree with both. `TestKnownIssueConditionOfAnOldProposerIsJudgedDifferently` shows it.

**Tests.** `TestActivationKeepsTheHashesOfEqualObjectsEqual`, `TestMembersWithEqualObjectsJudgeAConditionAlike`, `TestConditionBeforeTheActivationHasTheIndexOfATransaction`, `TestChangeBeforeTheBarrierIsAConflict`.

**Cost.** Until the activation, a conditional write takes two commits. A condition that is already false is logged as an abort, so `resolve` says that it was not applied and does not repeat the reason.
