# The repeat of a controller's removal returned another count

**Found by.** A model reviewing the membership fixes. No release had the bug.

**Symptom.** A removal returned `unchanged_count: 0`, and its repeat under the same request ID returned 4.

**Cause.** The stored result counts the puts that guard against a concurrent removal. A repeat adds none, so it deducted none.

**Fix.** The command states its number of guards, and the stored result repeats it. A first fix only limited the count to the caller's puts, which still counted a created object as unchanged.

**Test.** `TestRepeatedRemovalReturnsTheFirstResult`, `TestRepeatedRemovalCountsNoPutAsUnchanged`.

**Cost.** One field in a command and in a result.
