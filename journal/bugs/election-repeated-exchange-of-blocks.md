# The first write after a slow election waited for the lost region

**Found by:** a tester (a model), on real processes with WAN delays.

**Symptom:** With `per_region`, writes resumed 3.3 to 4.4 s after the leader's region fell silent, in 8 of 10 losses at a round trip of 200 ms. The promise is 3 s.

**Cause:** A lease of 2 s counted as an outage, after which a controller asks every peer for emergency blocks before it proposes a write. That waited 0.9 s for the lost region.

**Fix:** The exchange exists for a partition that heals. A controller that has reached a majority without a gap since its last ReadIndex, for up to 5 s, or that is only applying, has had no outage, and keeps its last exchange.

**Rejected:** Not waiting for peers that Raft finds unreachable. After a partition, a peer's API can answer before its peer connection is back.

**Tests:** `TestOnlyAnOutageRequiresAnotherExchange`, `TestOnlyAMemberThatKeepsItsMajorityReportsAnElection`.
