# `Close` never failed the peer's writes

**Found by** a model testing the SDK, `proxy` and `host`. 88 MB of writes succeeded and were discarded after a `Close` with 70,000 unread bytes.

**Cause.** The stop flag follows the last byte, and so waits for the peer's window.

**Fix.** Once a closed end has discarded data, each of its segments has the flag *discarded*. The peer's `Write` and `Shutdown` then fail. Withholding the acknowledgments was rejected: it would block a released peer for ever.

**Test.** `TestCloseFailsWritesOfPeerThatDoesNotRead`.

**Cost.** The last free bit of a segment's flags. v0.4.0 ignores it, so both ends need the fix.
