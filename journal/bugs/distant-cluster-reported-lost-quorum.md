# A healthy distant cluster reported lost quorum

**Found by:** a tester (a model), on real processes.

**Symptom:** With a round trip of 280 ms between regions and no fault, 12 of 12 writes at a follower ended with "quorum was lost while the write was in flight", and committed.

**Cause:** The timeout of 650 ms counts from the sending of the last confirmed ReadIndex. At a follower, that proof is already two round trips old when it arrives.

**Fix:** The timeouts, and the age that a controller reports to a waiting client, allow for the duration of the last round beyond 350 ms. The allowance ends once the leader or the majority is silent, so the answer after a region's loss is as prompt as before.

**Failed attempt:** An allowance without a bound broke `TestRefusalTimeoutDependsOnHeardPeers`, which requires a refusal within a second at a round of 880 ms. Rounds over 750 ms get none, so controllers may be up to 350 ms apart.

**Tests:** `TestDistantClusterRefusesNoRequest`.
