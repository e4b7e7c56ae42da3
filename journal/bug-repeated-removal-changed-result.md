# The repeat of a controller's removal returned another count

**Found by.** A model reviewing the membership fixes. No release had the bug.

**Symptom.** A removal returned `unchanged_count: 0`, and its repeat under the same request ID returned 4.

**Cause.** The stored result counts the puts that guard against a concurrent removal. A repeat adds none, so it deducted none.

**Fix.** The count is at most the number of the caller's puts.

**What remains.** The repeat of one transaction that both removes a voter and changes other objects can count those as unchanged too.

**Test.** `TestRepeatedRemovalReturnsTheFirstResult`.

**Cost.** None.
