# `DialEarly` delivered twice after a new enrollment

**Found by** a tester (a model) of streams. The client's router was killed, and `enroll --overwrite` replaced its key. Seven or eight of the eight calls in flight delivered their data again, and returned nil.

**Cause.** The SDK repeats an operation that fails with `UNAUTHENTICATED` once it has found a new key. It did so even if the error also matched `ErrOutcomeUnknown`.

**Fix.** It adopts the key, and returns such an error. The SDK has no other repetition outside the dialer. The proxy's repetition of a dial carries no data, and the host's follows only a connect that has failed.

**Test.** `TestNewKeyRepeatsOnlyOperationWithKnownOutcome`.
