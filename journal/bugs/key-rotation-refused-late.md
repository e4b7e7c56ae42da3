# `rotate-signing-key` was not refused with `NO_QUORUM` in 1 s

**Found by** a model timing every command that needs quorum.

**How it showed.** Without quorum the command exited 7 once the lease had ended, and 1 after 5 s if the named controller was silent. At a round trip of 250 ms its refusal took 1.6 s.

**Cause.** It began with a local read of the controller's address.

**Fix.** That read is linearizable.

**Test.** `TestSigningKeyRotationWithoutQuorumGetsNoQuorum`.
