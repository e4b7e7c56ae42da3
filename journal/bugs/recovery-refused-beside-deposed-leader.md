# `cluster recover` said that a leader was reachable when none was

**Found by.** A model testing the operator's tools, in 5 of 137 first attempts.

**Cause.** The command waited 3 s for the leader to count as gone. A leader among the survivors steps down after up to 2 s, and its follower forgets it up to 2 s later. The simulation showed this in 7 of 10 timings. The five real refusals were not traced.

**Fix.** The wait is five election timeouts. A leader that proves quorum is still refused at once.

**Test.** `TestRecoveryWaitsForASurvivingLeaderToStepDown`.

**Cost.** The refusal beside a majority with no leader takes 5 s instead of 3.
