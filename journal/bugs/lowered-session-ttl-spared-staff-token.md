# A lowered `session_ttl` left a staff token valid for one more lifetime

**Found by** a model reading the journal.

**Cause.** An ingress let every verified token open circuits for one more of the new lifetimes, where a controller refuses a longer one. Refusing at once had made every device's next connect wait for a login.

**Fix.** A staff token that would outlast the new limit opens nothing more, because it alone stands for the provider's word.

**Test.** `TestLoweredSessionTTLEndsLongerStaffSessionAtOnce`.

**Left.** Any other token keeps that one lifetime, as one issued at the edit would have. The replica judges its identity at each open, so it grants nothing that a new login would not.
