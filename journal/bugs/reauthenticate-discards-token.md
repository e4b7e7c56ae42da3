# A failed `Reauthenticate` lost open streams

**Found by** a model testing the SDK, `proxy` and `host`. With no controller, a stream no longer survived its ingress's crash.

**Cause.** The token was discarded before a new one existed, and a resumption needs one.

**Fix.** The token is only withheld from new work while the call waits. Only a controller's denial discards it.

**Test.** `TestStreamResumesWhileReauthenticateFails`.

**Cost.** None.
