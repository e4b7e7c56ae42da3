# A host that was restored from a memory snapshot reused a renewal's keys and nonces

**Found by** a model that read the protocol.

**How it showed.** In the test below, two copies of a listener sealed their answers to one recorded renewal under the same key and nonce.

**Cause.** Only the device contributed randomness to a renewal.

**Fix.** The reply has a salt of 16 bytes, from which the session's forward secret and the next renewal secret derive. The device asks for it inside the authenticated renewal, with the bytes
that 817368fd already skips there, so either end may be of that release. A renewal with such an end has no salt.

**Limit.** A session that the snapshot already holds keeps its keys, as in TLS.

**Cost.** 3 bytes in a renewal, 16 in its reply, and one HKDF-Extract at each end.

**Test.** `TestRestoredListenerAnswersRenewalWithOtherKeys`, `TestRenewalSaltIsOptional`.
