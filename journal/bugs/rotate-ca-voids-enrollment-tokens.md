# `rotate-ca` voided every enrollment token

**Found by:** a model testing access control, and a model testing the operator's tools.

**Symptom:** After one rotation, earlier tokens and enrollment keys failed with "certificate is not signed by this cluster's CA".

**Cause:** A token holds only the fingerprint of its root, and the controllers' chains no longer held that root's key.

**Fix:** A chain ends with the previous root in place of the new one. The cross certificate already holds the new key, so tokens with either
fingerprint verify it, also after `retire-ca` and with programs of v0.4.0.

**Test:** `TestCredentialSequences` redeems a token across each rotation.

**Cost:** A new root key file holds a third certificate.

## The second rotation

The second `rotate-ca` after a token's creation still voided it. A chain back to its root would need five certificates, and v0.4.0 refuses more than four.
But a rotation keeps each controller's intermediate key, so a token now pins those too. That trusts nobody new: each of them already chains to the pinned root.

**Test:** `TestTokenOutlastsTwoRotations`.

**Cost:** A token grows by 45 characters for each controller. A token or a client of v0.4.0 still fails after the second rotation.
