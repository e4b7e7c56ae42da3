# A compromised ingress can make a client repeat its early data

Fixed since: see [the decision](../exclusive-early-data.md), which supersedes this entry.

**Found by** a review of the documented limits against the promises. An ingress that forwards an open, and then claims that it did not, makes the client send the data again as a new stream.

**Cause.** The client believes `CloseChannel.is_unsent`. Nothing can prove it: the ingress holds the sealed open, and may forward it at any later time.

**Failed attempt.** The client ignored that flag for dials with early data. `TestEarlyDataFollowsRestartedHost` then failed: the first request after an ordinary restart of a host got `OUTCOME_UNKNOWN`.
Only the old listener could prove that it never got the data, and it no longer exists. To the client, that case looks the same as a delivery, a restart and a false claim.
Sending the same stream to the same listener would be safe, but an ingress can always claim that the listener is gone. The attempt was undone, because it fails honest networks to restrain a compromised router.

**Second attempt.** After such a claim, other than a denial, the dial kept its stream and resumed it at the same listener, which accepts one stream only once. The data then arrived once.
But 15 tests of the simulation failed, among them `TestSimulation` and those of restarted hosts and of overload: refusals by honest ingresses became `OUTCOME_UNKNOWN`. It was undone.

**Why no fix keeps the other promises.** Take two runs. In the first, an honest ingress has lost its path to the host, and refuses the open unsent. In the second, a compromised one forwards the open, drops all that the host answers, and sends the same refusal.
The client receives the same bytes in both, and a controller, which sees no open, can say the same in both. If the client tries another host, the second run delivers twice. If it does not, the first ends in `OUTCOME_UNKNOWN`.
Only a client that sends no data before the host has answered escapes both, and that is `Dial` followed by `Write`.

**Test.** `TestKnownIssueFalseRefusalRepeatsEarlyData`, an expected failure.
