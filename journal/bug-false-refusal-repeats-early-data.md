# A compromised ingress can make a client repeat its early data (open)

**Found by** a review of the documented limits against the promises. An ingress that forwards an open, and then claims that it did not, makes the client send the data again as a new stream.

**Cause.** The client believes `CloseChannel.is_unsent`. Nothing can prove it: the ingress holds the sealed open, and may forward it at any later time.

**Failed attempt.** The client ignored that flag for dials with early data. `TestEarlyDataFollowsRestartedHost` then failed: the first request after an ordinary restart of a host got `OUTCOME_UNKNOWN`.
Only the old listener could prove that it never got the data, and it no longer exists. To the client, that case looks the same as a delivery, a restart and a false claim.
Sending the same stream to the same listener would be safe, but an ingress can always claim that the listener is gone. The attempt was undone, because it fails honest networks to restrain a compromised router.

**Test.** `TestKnownIssueFalseRefusalRepeatsEarlyData`, an expected failure.
