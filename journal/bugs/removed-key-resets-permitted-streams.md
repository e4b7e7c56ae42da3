# Removing a signing key reset streams whose clients could log in

**Found by** a model reviewing the fix in revoked-key-keeps-session.md, which caused it.

**How it showed.** After two rounds of `rotate-signing-key --revoke-previous`, 8 of 40 clients had lost their stream to a service with `close_on_session_expiry`, and so had both v0.4.0 clients.
v0.4.0 staff clients also lost streams at a second plain rotation, and at `cluster remove`.

**Cause.** The ingress ended those circuits for good 10 s after the removal. A client may wait just as long before it fetches the new keys, and one of v0.4.0 is not told of them.

**Fix.** The ingress closes the circuits at the same time, but with `CIRCUIT_LOST`. The client then logs in and resumes. If it cannot log in, the stream is reset.

**Test.** `TestSessionEndsWithItsCurrentToken`. With the fix, none of the 42 clients lost its stream.

**Cost.** The host of a client that cannot log in learns of the end by its timeout. No data passes meanwhile.
