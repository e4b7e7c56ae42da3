# A lowered `session_ttl` left a staff token valid for one more lifetime

**Found by** a model reading the journal.

**Cause.** An ingress let every verified token open circuits for one more of the new lifetimes, where a controller refuses a longer one. Refusing at once had made every device's next connect wait for a login.

**Fix.** A staff token that would outlast the new limit opens nothing more, because it alone stands for the provider's word.

**Test.** `TestLoweredSessionTTLEndsLongerStaffSessionAtOnce`.

## Other tokens, and the last minute

That fix left any other token one more lifetime. A model then found that a refused token, also a staff token, became valid again: controllers and ingresses compared only its remaining time with the limit.

**Fix.** A token also ends once its age exceeds `session_ttl`, so none outlasts one that was issued at the same time under the new limit.

**Tests.** `TestLoweredSessionTTLCountsFromTheLogin` and `TestLoweredSessionTTLRefusesLongerTokenInItsLastMinute`.

**Cost.** After the edit, the next connect of a device whose token is older than the new limit waits for a login.
