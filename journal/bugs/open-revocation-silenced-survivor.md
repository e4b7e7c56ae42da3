# A revocation that lost quorum silenced its requester

**Found by:** a model, in the consensus simulation, whose check of logins exempted this state.

**Symptom:** If quorum was lost just before a revocation of the signing keys committed, the controller that had asked for it served nothing until quorum returned.

**Cause:** Only the start of a revocation was postponed without a leader, and not one that was already open.

**Fix:** An open revocation stops its member only while it can commit. Silence protected nothing, because the other survivors accept the same tokens. That of a cold start still does, because no other member serves then.

**What remains:** Logins stop at that member for the 1 to 2 s until it forgets its leader. A peer that loses quorum between a committed revocation and its own new key issues no session until quorum returns. Avoiding that needs a next key in the store, and so a new revision.

**Tests:** `TestLossOfQuorumDuringARevocationStopsNoLogins`.
