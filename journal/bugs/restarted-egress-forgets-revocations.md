# An egress that restarted in an outage passed the first open of a revoked access

**Found by** a model reviewing the saved cache. It repeats in the data plane simulation, and was not run on real processes. No release had this bug.

**How it showed.** A forced recovery undid a grant, and the client's routers missed that. The host's routers heard of it, lost their controllers, restarted and regained them. The client's first dial then reached the host.

**Cause.** The saved cache held the index up to which the router had heard changes, so no controller repeated them. It lacked the history by which an egress holds a doubtful first open for a verdict.

**Fix.** A restored egress holds each first open that claims an index below the last revocation that it had heard of.

**Wrong guess.** A removed policy does not show it, because the saved denials cover that. While no controller answers, the history changes nothing: an egress then passes such an open whether or not it has restarted.

**Test.** `TestRestartedEgressChecksAccessThatRecoveryHasUndone`.

**Cost.** After such a restart, the first open of an access from an older ticket waits for one request to a controller, if one answers.
