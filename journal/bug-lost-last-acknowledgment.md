# A lost last acknowledgment reports a delivered stream as reset (open)

**Found by** a review of the documented limits against the promises.

**Cause.** A client sends its last acknowledgment on both routes, and leaves. If both copies are lost, the host times out.

**Why no fix is complete.** A host that hears nothing after its last segment cannot tell a lost segment from a lost acknowledgment. It must report the first case as a reset, and so reports both.
More copies would only make the case rarer, and a client that has exited sends none. The error is on the safe side: no undelivered stream is reported as complete. No code was tried.

**Test.** `TestKnownIssueLostLastAcknowledgmentResetsDeliveredStream`, an expected failure.
