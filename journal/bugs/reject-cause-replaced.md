# Concurrent dials lost the host's error

**Found by** a model testing the SDK, `proxy` and `host`. About a tenth of dials, 16 at a time, got a generic `REJECTED`.

**Cause.** An open travels on both routes, and a session kept only its last refusal. The answer to the second copy could arrive first.

**Fix.** A listener keeps the causes of its last 4,096 refusals. Ignoring second copies was rejected, because a lost answer would still lose the cause.

**Test.** `TestEachCopyOfRejectedOpenGetsItsCause`.

**Cost.** Up to 4,096 errors for each listener.
