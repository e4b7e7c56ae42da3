# `rotate-ca` voided every enrollment token

**Found by:** a model testing access control, and a model testing the operator's tools.

**Symptom:** After one rotation, earlier tokens and enrollment keys failed with "certificate is not signed by this cluster's CA".

**Cause:** A token holds only the fingerprint of its root, and the controllers' chains no longer held that root's key.

**Fix:** A chain ends with the previous root in place of the new one. The cross certificate already holds the new key, so tokens with either
fingerprint verify it, also after `retire-ca` and with programs of v0.4.0.

**Test:** `TestCredentialSequences` redeems a token across each rotation.

**Cost:** A new root key file holds a third certificate. A token does not survive a second rotation.
