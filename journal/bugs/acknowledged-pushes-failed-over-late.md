# A client that acknowledged pushed messages left a silent ingress late

**Found by** a model testing the [tolerance](../repair-budget.md), before its release.

**Symptom.** A server pushed a message every 0.5 s, and the client answered each. When the ingress fell silent between two, the gap was up to 12 s, not 0.7 s.

**Cause.** To save pings, a segment that followed a write counted as a reply, and predicted no successor. But here the write was the reply, and no timeout was running.

**Fix.** A write counts as a request only if it falls in the second half of the pause between two segments. A client that takes longer than that to answer still depends on its keepalive.

**Test.** `TestSilentIngressIsReplacedBetweenAcknowledgedMessages`.
