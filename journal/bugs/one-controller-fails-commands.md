# One stale, stalled or cut-off controller failed commands that four could serve

**Found by** models testing the core and its recorded histories.

**How it showed.**

- With one controller cut off, a quarter of a new admin's writes got `PERMISSION_DENIED`.
- With one follower's disk stalled, a fifth of all commands waited 3 s and exited with 5.
- With one link between the leader and a follower cut, 2 to 3% of writes got `NO_QUORUM`, and `cluster status` advised replacing that follower.

**Cause.** A controller without quorum returned a denial that it could not confirm. A stalled disk ended a waiting read only after 3 s.
The client tried another controller only within 700 ms of its first attempt, or 150 ms for `NO_QUORUM`.

**Fix.** Without quorum, a write gets `NO_QUORUM` in place of a denial. A denied read is put to all controllers, and an answer from a greater index wins. A stalled disk ends a waiting read at once.
After any other refusal, each controller that answers gets the request. After a late `NO_QUORUM`, one gets it that has renewed its lease since the request began, which `/healthz` now tells.

**Rejected.** A longer window for `NO_QUORUM`: in a real outage the second attempt would be abandoned at the deadline, and its outcome be unknown.

**Test.** `TestControllerWithoutQuorumDeniesNoWrite`, `TestFollowerWithStalledDiskRefusesReadAtOnce`, `TestOneControllersFailureIsNotFinal`, `TestLateNoQuorumYieldsOnlyToAProofOfQuorum`.

**Cost.** A refusal for lack of quorum may come later, but the search ends 800 ms after the request began. A denied read is audited at every controller.
