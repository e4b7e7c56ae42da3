# An export restored a provider's key and a person's groups

**Found by** a model testing the operator's tools. After `apply` of an old export, a withdrawn OIDC key verified again and the current one did not. A deleted person came back with the attributes of a group that she had left.

**Cause.** The export held `jwks`, and printed self-enrolled staff as a manifest's staff, whose attributes no ID token limits.

**Fix.** It omits both. Omitting every such identity would leave dangling names and lose roles and blocks, so those are printed with `self_enrolled: true` and no attributes, and the controller keeps the stored ones.

**Test.** `TestExportOmitsProviderKeysAndClaims`, `TestExportedStaffIdentityKeepsItsClaimedAttributes`.

**Cost.** A new manifest field. A v0.4.0 controller ignores it and erases those attributes until the person enrolls again, so apply a new export only through an upgraded controller. A new cluster needs `oidc sync` after the export is applied. Exports of earlier releases still hold both. A staff identity that an export recreates never gets attributes from an ID token, because a put cannot set `self_enrolled` on a v0.4.0 member. Both have expected-failure tests.
