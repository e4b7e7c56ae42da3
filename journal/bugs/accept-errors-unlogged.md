# A node without file descriptors logged nothing

**Found by:** A model reviewing the journal.

**How it showed:** A process at its descriptor limit accepted no connection, and its log was silent.

**Cause:** The accept loop retried every error without a message.

**Fix:** Controllers and routers log the error, at most once in 10 s.

**Test:** `TestAcceptErrorsAreLoggedOnce`.

**Cost:** None.
