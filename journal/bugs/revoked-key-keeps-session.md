# A session outlived the key that signed it

**Found by** a model testing access and revocation.

**How it showed.** 20 s after `cluster remove` or `rotate-signing-key --revoke-previous`, a token of that key still opened streams.

**Cause.** An ingress sent a token to a controller only once. Its later checks named the identity alone, and so confirmed the session.

**Fix.** After a change that may have removed a key, the ingress sends the token until a controller that has that change has judged it. A refused session opens nothing,
and the circuits that need a session end after 10 s, which leaves time for a new login.

**Test.** `TestSessionEndsWithItsCurrentToken`.

**Cost.** One token check for each connection after a key is removed.
