# `retire-ca` passed its check and locked holders out

**Found by:** a model testing access control, a model testing the operator's tools, and a model testing the log.

**Symptom:** `retire-ca` exited 0 and locked out a stopped controller, an identity with a read-only file, a router that a stale controller had
renewed, and, with one controller cut off, every offline device.

**Cause:** "Renewed" meant that a certificate had been issued after a date. Nothing looked at its root, at whether it was saved, or at controllers. A
stale controller knew of no rotation and listed nobody, and the command intersects the lists.

**Fix:** Controllers record the root of the certificate that each holder last presented. Commands present a certificate under a new root only once it
is saved. Routers name their saved root in `Hello`, and devices in `Ping`. One connected process under the old root outweighs the others. Each
controller vouches for its own saved chain, at the index of a linearizable read. A holder renews whenever its root is not the newest, and refuses a
stale controller's step back to the previous root.

**Alternatives:** Reconnecting every device after its renewal would present the certificate in a handshake, but would interrupt dials and datagrams. A
false `Ping` harms only its sender.

**Test:** `TestOnlySavedAndPresentedCertificatesCountAsRenewed`, `TestRenewalNeverReturnsToThePreviousRoot`, `TestListOfUnrenewedNeedsCurrentState`
and `TestCredentialSequences`.

**Cost:** Four wire fields, two API fields and two fields of the presence file. A refusal takes 3 s. A running device or router of v0.4.0 counts only
after it has reconnected, and a device behind a router of v0.4.0 only after it has called a controller.
