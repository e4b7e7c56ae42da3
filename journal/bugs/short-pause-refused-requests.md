# A short pause of the leader refused requests in a healthy cluster

**Found by.** `TestPromises`, once, when a leader stood still for 563 ms. A model then showed it in the consensus simulation.

**Symptom.** A write or linearizable read got `NO_QUORUM` after 450 ms, although every controller ran and the leader resumed 100 ms later.

**Cause.** A controller does not know how much of the promised second its client has left, so it refuses early. The client then looked for another controller with quorum,
but never went back to the first, and gave up on all of them once their leases were 750 ms old.

**Fix.** A controller that times out while it still hears a majority sets `RetryAfter`. The client watches that controller's lease, and repeats the request at the first proof of quorum, until 800 ms have passed.
That includes a write in flight, under its request ID. With five real controllers and `SIGSTOP`, 24 of 24 commands succeeded across pauses of 550, 650 and 720 ms. At 900 ms, 8 of 8 were refused in 0.83 s or less.

**Rejected.** A longer wait at the controller leaves no time to try another, where only one controller has lost its link to the leader. It also breaks the second for a distant client.

**What remains.** A leader that is silent for over 800 ms causes refusals until it resumes or is replaced. Only an election within the second could hide that. It needs a silence that is no ordinary delay,
then a pre-vote, a vote, a commit and a round, so it does not fit between distant regions. No shorter election timeout was tried.
`TestKnownIssueLongPauseOfTheLeaderRefusesARead` shows it. Controllers that share a busy machine stall together for over a second, so `test/e2e` repeated every refused write, which would have hidden this bug.
It now repeats one only if a probe in the test process has seen the disk or the processors stall. The probe's 100 ms are generous, so on a saturated machine it excuses nearly everything.

**Tests.** `TestTimeoutSuggestsRetryOnlyBesideAMajority`, `TestTimeoutBesideAMajorityIsRepeatedAfterAProofOfQuorum`.

**Cost.** In the 2 s after a leader falls silent, or after a one-way cut, a refusal takes 800 ms in place of 450 to 750.
