# Probes and repairs fed on the delay that they caused

**Found by** the region fire at 0.3 of the fleet.

**Symptom.** After a fault, about 10,000 intact streams stalled and as many connects failed.

**Cause.** Every budget of probes belonged to one device, stream or listener. Lateness that all of them shared spent all of those budgets at once, and the extra frames kept the network late.

**Fix.** [Late answers lengthen timeouts](../repair-budget.md). It is partial: the fire still fails, with 48 to 1,100 stalls.

**Tests.** `TestLatenessAddsBoundedShareOfFrames`, `TestIngressForwardsFewRepairsWhileAnswersAreLate`.
