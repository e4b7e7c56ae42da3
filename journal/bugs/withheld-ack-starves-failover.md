# Streams that waited for a slow receiver delayed the failover of others

**Found by** a model reviewing [the relays' confirmation](relay-confirms-undelivered-data.md). 600 complete uploads waited behind `host` for a stalled server.
When a transit router froze, another stream of that client stalled for 10.4 s, where it had needed 0.05 s.

**Cause.** A sender took the withheld acknowledgment of its end for an overdue one, and probed both routes every 2 s. The credit for one peer pays for 20 probes a second. 100 such streams caused no delay yet.

**Fix.** A receiver that withholds the acknowledgment closes its window. A sender with only its end in flight then waits as for any closed window, which costs no credit.

**Rejected.** A flag for the withheld acknowledgment: all 16 bits are in use, and a window means nothing else after the end.

**Test.** `TestWithheldAcksLeaveProbesForFailover`. `TestWithheldAckOutlastsLoss` covers the loss of a segment during that wait.

**Cost.** If the acknowledgment is lost, the sender asks again within 4 s, not 2 s. A sender of v0.4.0 still spends its credit, so its failover can be late while hundreds of its streams wait for a newer relay (0.7 s at most in two runs).
