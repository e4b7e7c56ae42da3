What this leaves open is closed by [the offline conversion](../offline-conversion.md#old-commands-and-exports).

# An export restored a provider's key and a person's groups

**Found by** a model testing the operator's tools. After `apply` of an old export, a withdrawn OIDC key verified again and the current one did not. A deleted person came back with the attributes of a group that she had left.

**Cause.** The export held `jwks`, and printed self-enrolled staff as a manifest's staff, whose attributes no ID token limits.

**Fix.** It omits both. Omitting every such identity would leave dangling names and lose roles and blocks, so those are printed with `self_enrolled: true` and no attributes, and the controller keeps the stored ones.

**Test.** `TestExportOmitsProviderKeysAndClaims`, `TestExportedStaffIdentityKeepsItsClaimedAttributes`.

**Cost.** A new manifest field. A v0.4.0 controller ignores it and erases those attributes until the person enrolls again, so apply a new export only through an upgraded controller. A new cluster needs `oidc sync` after the export is applied. This fix left a recreated staff identity without claimed attributes, until [revision 2](rules-that-v0.4.0-cannot-apply.md).

## Exports of v0.4.0

Those still hold `jwks`, always as a string. A put whose keys differ from the stored ones, or that the cluster has seen replaced, now gets `CONFLICT`, unless the manifest writes them as a mapping.
`TestExportOfAnEarlierReleaseRestoresNoProviderKeys` shows it.

**Rejected.** Ignoring the field would silently keep a key that an operator withdraws by editing a manifest. A list of replaced keys alone would miss those replaced before the upgrade.

**Cost.** A manifest that replaces keys needs the mapping form, and an API client `replaces_jwks`. Such an export needs its `jwks` removed.

## Commands and controllers of different releases

**Found by** a model testing upgrades. That fix kept `apply` from replacing keys during the upgrade. A v0.4.0 controller refused `replaces_jwks` as an unknown field, and a newer one refused the string into which a v0.4.0 command turns a mapping.

**Fix.** A command sends the flag in a header, which v0.4.0 ignores. Until the activation of revision 2, a request without that header replaces keys, as it would at any v0.4.0 member.

**Rejected.** A retry without the field can reach another controller, and has another content hash.

**Tests.** `TestKeyReplacementsTravelOutsideTheBody`, `TestRequestWithoutKeyReplacementsGetsTheDefault`.

**Cost.** Until the activation, a v0.4.0 command can restore an old export's keys at every member (`TestKnownIssueOldCommandRestoresProviderKeysBeforeActivation`). After it, that command replaces keys only with `oidc sync`, because its requests for a mapping and for an export are equal.

## A deleted provider

An old export gave a deleted provider the keys that were replaced before the upgrade. The store has no record of those, but its last provider ID shows whether any provider was ever deleted.
If so, a put that creates one needs the mapping form too. `TestOldExportRestoresNoKeysOfDeletedProvider` shows it.

**Cost.** In such a cluster, a manifest with `jwks` as a string creates no provider, even with current keys.

**What remains.** A document that creates a staff identity is the same text whether v0.4.0 or an operator wrote it, so no rule can tell them apart. An old export gives a deleted person the attributes that it lists: `TestKnownIssueOldExportRestoresAttributesOfDeletedPerson`.
