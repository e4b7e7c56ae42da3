Superseded in part by [stream outcomes](../stream-outcomes.md).

# A lost last acknowledgment reports a delivered stream as reset (open)

**Found by** a review of the documented limits against the promises.

**Cause.** A client sends its last acknowledgment on both routes, and leaves. If both copies are lost, the host times out.

**Why no fix exists.** Take two runs in which the client's line fails for good: just before the host's last segment arrives in the first, and just after it in the second.
The host and every router receive the same frames in both, so the host reports the same outcome. In the first run that must not be success, or a confirmed stream would have lost data. So it is not success in the second.
This holds for any protocol: one that confirms with a further message only moves the cut to that message. An ingress's word that the client has closed cannot replace the acknowledgment, because routers are not trusted.
More copies would only make the case rarer. The error is on the safe side: no undelivered stream is reported as complete. No code was tried.

**Test.** `TestKnownIssueLostLastAcknowledgmentResetsDeliveredStream`, an expected failure.
