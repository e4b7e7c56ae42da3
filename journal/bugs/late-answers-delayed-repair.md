# After late answers, a router's death stalled streams for seconds

**Found by** the region's fire. Its stalls began 5 ms after a transit router's death, even on a machine that was half idle. It is a regression of [the tolerance](../repair-budget.md).

**Cause.** Three timeouts grew with one pause anywhere on a stream's path, and a garbage collection makes such a pause about once a second somewhere in the fleet:
the peer's tolerance (four times the pause), the ingress's, and the stream's estimate of its round trip, which is older.
P5 counted those streams because they had earlier moved from their first path to the router that died.

**Fix.** The first probe of a client's request waits for at most 250 ms beyond the shortest round trip. The ingress forwards such probes within a budget. One peer's tolerance no longer postpones the check of the ingress.

**Failed attempts.** A bound of 150 ms for every first timeout multiplied the frames by 3.4 while lateness lasted, so a probe that finds only lateness now suspends the bound for 8 s.
A bound on the tolerance alone left 0.9 s, through the estimate.

**Still open.** A host's own first timeout has no bound, and neither has an open.

**Tests.** `TestTransitDeathAfterLateAnswersCostsUnderHalfASecond`: 3.8 s before, and 0.35 s now. `TestLateAnswerDoesNotDelayLeavingSilentIngress`.
