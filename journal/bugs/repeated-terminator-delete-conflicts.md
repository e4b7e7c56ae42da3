# A repeated `delete terminator` got `CONFLICT`

**Found by** a model testing the log. Both attempts had one request ID.

**Cause.** The CLI chose between the two kinds of terminator by a read, whose answer the deletion changed.

**Fix.** The CLI always sends the same request, and the controller resolves the kind after it has hashed the content.

**Test.** `TestRepeatedTerminatorDeletionReturnsTheFirstResult`.

**Cost.** A v0.4.0 controller answers `NOT_FOUND` to this CLI's deletion of a host's terminator.
