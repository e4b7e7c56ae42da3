# `diff` and `apply --dry-run` were refused without quorum

**Found by** a model checking a record of clients' requests. Both exited with `NO_QUORUM` while `get` worked.

**Cause.** The check that precedes reading an `Apply` request was that of a write.

**Fix.** For a small request, or one with the header `Holdfast-Dry-Run`, that check only authenticates. A large write is still refused before its upload.

**Test.** `TestDryRunNeedsNoQuorum`.

**Cost.** Without quorum, a dry run of over 64 KiB from another client needs that header.
