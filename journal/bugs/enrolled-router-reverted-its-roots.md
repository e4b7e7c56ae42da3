# A router that enrolled again after two CA rotations destroyed its credentials

**Found by** a model testing the log and long uptime.

**Symptom.** The router never connected, and every later start ended with "certificate is not signed by this cluster's CA".

**Cause.** At its start a router trusts the roots of its saved configuration, and writes them to its credentials. That configuration predated both rotations.

**Fix.** Saved roots that lack the root of the router's own certificate are replaced with those of the credentials.

**What remained.** A state that was saved during a rotation lists both roots, so the retired one was trusted until the router reached a controller. The next section closes that.

**Cost.** None.

**Test.** `TestSavedRootsYieldToThoseOfANewerEnrollment`.

## Lists carry their index

Credentials now record the log index of their roots, and ignore an older list: from a saved state, a directory, a renewal, or another process that shares the file (`TestOlderListRestoresNoRetiredRoot`).
A renewal through a router has no index that a device could trust. It adds only successors of held roots, but it can retire one without raising the index.
So a directory adds no predecessor of a held root either, unless it is from a later cluster epoch: a restore may trust both roots again.

A directory still removes no root. An admin needs the old one to repeat a rotation that a restore has undone.
A controller's `credentials.pem` has no index, because its roots follow its own log.

## What testing the index found

- **A running device took no new root from a directory.** The SDK updates a copy of its credentials, and then its own from that copy. The copy had the new root last, where it passed for a predecessor.
  The renewal that follows a rotation hid this. Additions now come first (`TestSuccessorPassesFromCredentialsToCredentials`).
- **A shared file could lose the root of its own certificate.** One process had the greater index from a directory before the rotation, and the other a relayed renewal, which has none.
  The check that the chain verifies passed by the cross-signature. The list must now hold the certificate's own root (`TestSharedFileKeepsRootOfItsCertificate`).
- **A controller that is not ready can still give a wrong answer later.** With an empty data directory it accepted an HTTP connection under the retired root in its `credentials.pem`, and served a login on it after catching up.
  An index would not help, since the file is simply old, and a connection that predates the retirement did the same. Each request now verifies the certificate again if the committed roots have changed (`TestNoConnectionKeepsRetiredRoot`).
  The connections of routers, and of devices to routers, are still verified only at the handshake. They need a committed key, so the retired root's key alone opens nothing.
