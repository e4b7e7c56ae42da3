# Two providers of one issuer were confused

**Found by** a model testing access control. A person got the other provider's attributes, and enrolled again while blocked.

**Cause.** An enrollment took the first provider that accepted the ID token. A subject was keyed by its provider's name.

**Fix.** The request names its token's provider. Blocks, unblocks and the check of an enrollment cover every provider of the issuer. The controller adds those updates before it proposes, so that v0.4.0 members apply the same. An enrollment that races a block gets no certificate.

**Test.** `TestProvidersOfOneIssuerShareOnlyBlocks`.

**Cost.** A new field, `EnrollRequest.oidc_provider`. One more ReadIndex for a block if providers share an issuer.
