# A recovery was accepted beside a reachable majority

**Found by.** A model reviewing the membership fixes.

**Symptom.** One of three lost controllers returned, and `cluster recover` on the two survivors still succeeded and fenced it. A write that only it held would have been lost.

**Cause.** The check counted only voters with a verified disk. Since witnesses stopped vouching, a controller that returns to a bare majority never has one.

**Fix.** Voters that wait for `trust-disk` count too, and the refusal names that command. An emptied disk does not count, so a recovery stays possible beside an old copy.

**Test.** `TestRecoveryIsRefusedBesideARestartedMajority`.

**Cost.** None.

## A full disk in that majority

**Found by.** A model reviewing this fix with real processes.

**Symptom.** Two of five controllers were lost, and a third had a full disk. Writes were refused, and so was `cluster recover`, because a leader or a majority was reachable.

**Cause.** The check counted a voter that cannot store a vote or an entry.

**Fix.** A majority that needs such a voter does not prevent a recovery. The recovery copies that voter's log, named or not, because it may be the last holder of a write.
A leader that cannot commit does not prevent it either, if that leader says so itself: it may reach voters that the recovering controller does not.

**Wrong guess.** The first version allowed the recovery only without a leader. With real processes, the full disk still had room for one vote, and a leader was elected.

**Tests.** `TestRecoveryCopiesTheLogOfAFullDiskThatCompletesTheMajority`, `TestRecoveryBesideAFullDiskNeedsALeaderThatCannotCommit`.

**Cost.** One field in the status between controllers.
