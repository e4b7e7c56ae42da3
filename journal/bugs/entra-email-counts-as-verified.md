# Entra's unverified email counted as verified

**Found by** a review of the documented limits. An `email` without `xms_edov` could name an identity, and match a mapping or a required claim.

**Cause.** Only an explicit false made an address unverified.

**Fix.** An Entra issuer's `email` needs `xms_edov` or `email_verified`, and the refusal says so. This was tested with signed test tokens, not with Entra.

**Test.** `TestEntraEmailNeedsVerification`.

**Cost.** An Entra application whose provider reads `email` must add the optional claim.
