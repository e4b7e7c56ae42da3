# A peer that received nothing counted as reachable

**Found by:** a tester (a model), on real processes.

**Symptom:** Beside a one-way link, `cluster recover` hung for 610 s, a controller with an empty disk never joined, and `cluster remove` ended quorum.

**Cause:** A received status made its sender reachable. Each of these steps then waited for, or counted on, a peer that could not answer.

**Fix:** Each status lists the peers that its sender has had no message from for a second, and a peer that lists this member is unreachable. That also covers `step-time`, status, transfers and promotions. Only facts that a status itself carries still need one direction: wall clocks, a later membership, a stalled disk, and a quorum that forbids a recovery. A peer of an earlier release lists nobody, and is judged as before.

A tester (a model) then removed the one controller that two others both reached. A removal now also needs links among the remaining voters.

**Tests:** `TestSeedsWithLastingLinkFaults`, `TestRemovalNeedsALinkBetweenTheRemainingVoters`.

The test failed 42 of 200 seeds before the fixes. Its first timeout was a fixed 30 s, which seed 508 exceeded only because two large entries had to cross one thin line twice. It is now 10 s, plus the time of those transfers.
