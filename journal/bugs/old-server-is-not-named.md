# A client no longer named an old server's version

**Found by** a review of changed tests. v0.4.0's `TestOldServerIsRefusedByName` had been weakened along with the product, and a v0.2.0 server gave only `no application protocol`.

**Cause.** A simplification removed the client's offer of earlier versions, by which it learns the server's.

**Fix.** The client offers them again, and refuses the one that the server selects by name.

**Test.** `TestOldServerIsRefusedByName`, as in v0.4.0.

**Cost.** One copy of the TLS configuration for each dial.
