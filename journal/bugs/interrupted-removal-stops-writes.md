# A pause during `cluster remove` stopped writes for good

**Found by.** A model checking a record of clients' requests.

**Symptom.** With two voters, or four with one dead, the removed leader paused for 5 s just after its deletion had committed. Nobody was elected again, and `cluster recover` was refused beside a reachable majority.

**Cause.** The deletion revokes the controller's issuer, and Raft removes it only afterwards, with a majority of the old voters. Peers accepted its connections until then, but no longer dialed it.

**Fix.** Both directions follow one rule: a controller is a peer while Raft has it.

**Test.** `TestVoterWithRevokedIssuerIsDialedUntilRaftRemovesIt`.

**Cost.** None.
