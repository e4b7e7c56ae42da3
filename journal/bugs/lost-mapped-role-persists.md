# A lost OIDC role kept its effects

**Found by** a model testing access control. A demoted helpdesk's token still replaced a device's key, and no helpdesk could block a former one.

**Cause.** A token was judged by the claim stored with it. The role was recorded only for an allowed call, and only for the calling device.

**Fix.** Every admin API call or enrollment with a valid ID token records the role for all identities of the subject, and that role limits the tokens. A login cannot write, so it queues a changed role for the next background write. That also protects a promoted person who has only logged in. The check runs after a ReadIndex and not in the log, whose outcomes must equal v0.4.0's.

**Test.** `TestLostMappedRoleVoidsTokensAndProtection`, `TestLoginRecordsAChangedMappedRole`.

**Cost.** One write when a role changes.

## A person who presents no new ID token

The cluster never calls the provider, so such a person's enrollment tokens lasted for up to 366 days. A token that rests on a mapped role now expires with the ID token of its request.
Within that time the ID token itself still grants the role, so no earlier end is possible. `TestTokenOfAMappedRoleEndsWithTheIDToken` shows it.

**Cost.** Those tokens last only as long as the provider's ID tokens. A `role: helpdesk` in the person's `Identity` gives the full lifetime. Tokens from before the upgrade keep their expiry.

A model reviewing this fix found that `enrollment create --ttl 24h` then printed such a token with no notice. It now warns, and gives the expiry: `TestEnrollmentTokenThatEndsWithAnIDTokenIsReported`.

A token recorded one claim, so it was void without that claim's mapping although another still granted the role. It now records every claim that granted it: `TestTokenLastsWhileOneMappingOfItsCreatorRemains`.
v0.4.0 would judge such a token differently, so only those created after the activation of revision 2 have the new field.

## An ID token without a required claim

**Found by** a model testing access and credentials. An offboarded helpdesk's login was refused before any role was computed, so their enrollment token still worked.
Such a token now queues the end of the role, at a login, an admin API call or an enrollment. The next background write commits it. `TestIDTokenWithoutARequiredClaimEndsTheMappedRole` shows it.
