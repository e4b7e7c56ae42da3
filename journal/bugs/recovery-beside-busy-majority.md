# A forced recovery took a busy majority for a dead one

**Found by:** a tester (a model), on real processes.

**Symptom:** Three of five controllers were cut off from the other two, and every router reached them. While they applied a transaction of 950,000 identities, `cluster recover` on the minority succeeded without `--ignore-routers`. The majority was fenced, and an identity whose deletion it had acknowledged logged in.

**Cause:** The routers' only evidence was a lease renewal in the last 2 s. A renewal waits for the apply, and an election, a pause or a restart delays it too. The first query without an objection was consent for good, even if no router had answered it.

**Fix:** A controller tells routers whether it reaches a majority of voters, which depends on neither its log nor its disk. A router reports that for 5 s, and the survivor refuses if the controller is one that it cannot reach itself. Peers also tell each other that they follow a leader, whatever their lease. Consent lasts a second, so a recovery that waits for a log asks again, and a query that timed out counts only after 3 s without an objection.

**Cost:** A recovery that starts with the loss of the majority waits up to about 6 s for the routers, instead of 2 s. Routers and controllers of v0.5.0 give only the old evidence.

**Wrong guess:** Counting only voters that take part in Raft missed a majority whose leader had just restarted and awaited a witness.

**Tests:** `TestRecoveryIsRefusedBesideABusyMajority`, `TestRecoveryIsRefusedBesideOneMemberOfABusyMajority`, `TestRecoveryAsksRoutersAgainAfterWaitingForALog`, `TestWitnessReportsAMajorityWithAnOldLease`.
