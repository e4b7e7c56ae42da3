# A revocation that lost quorum silenced its requester

**Found by:** a model, in the consensus simulation, whose check of logins exempted this state.

**Symptom:** If quorum was lost just before a revocation of the signing keys committed, the controller that had asked for it served nothing until quorum returned.

**Cause:** Only the start of a revocation was postponed without a leader, and not one that was already open.

**Fix:** An open revocation stops its member only while it can commit. Silence protected nothing, because the other survivors accept the same tokens. That of a cold start still does, because no other member serves then.

**What remains:** Logins stop at that member for the 1 to 2 s until it forgets its leader.

**Tests:** `TestLossOfQuorumDuringARevocationStopsNoLogins`.

## A survivor that had missed the revocation issued no session

**Cause:** Only a controller can derive its keys, so the revocation gave each peer an unusable one, which it needed quorum to replace.

**Fix:** Each controller announces its next eight public keys in its status, and its peers store them with their logs. The revocation commits those. A first guess was that this needs a new revision of the store, but only the proposer has to know the keys.

**Cost:** About 280 bytes in each status between controllers. A controller of an earlier release announces nothing, and still gets an unusable key.

**Test:** `TestSurvivorThatMissedARevocationIssuesSessions`.
