# An old majority whose root was retired was never fenced

**Found by.** A model reviewing the membership fixes with real processes.

**Symptom.** After a recovery, `cluster remove`, `rotate-ca` and `retire-ca`, the old majority returned and kept running with its own quorum.

**Cause.** The signed epoch follows a TLS handshake, and survivors and routers ended that handshake at the old controller's certificate.

**Fix.** On the peer protocol, a controller whose issuer is in the committed list of revoked ones completes the handshake under any root.
The peer transport verifies the chain again and treats an untrusted one as no member: it exchanges signed proofs and closes.
A router that finds an untrusted certificate at a former controller's address dials it again, [accepts only a former member's intermediate CA](router-greets-unverified-server.md), sends the epoch, and discards the reply.

**Rejected.** Keeping retired roots for this purpose needs new state on every node, and would let the retired root key alone complete a handshake.

**Tests.** `TestSurvivorFencesMajorityOfRetiredRoot`, `TestRouterFencesMajorityOfRetiredRoot`, `TestRetiredRootCompletesOnlyPeerHandshakeOfRemovedController`.

**Cost.** One more signature verification for each peer connection. A removed controller can still read the signed epoch and the members' public keys after `retire-ca`, as it could before.
After a recovery, it can also read the signed epochs and a router's certificate, address and version.

**Two rotations.** After a second rotation the old controllers could not verify a router, and ended its handshake. The second case of `TestRouterFencesMajorityOfRetiredRoot` showed that.
A signed epoch needs no trusted sender, so the router now posts it to the HTTPS API without a certificate. An anonymous request can so cost a controller nine signature verifications.
Controllers of v0.4.0 lack that path, and are fenced only by a survivor. They trust no root that a router still has a certificate under, and take an epoch from nobody else, so only a change to that release could help.
`TestKnownIssueRouterDoesNotFencePreviousReleaseAfterTwoRotations` shows it, given the executable of v0.4.0.
