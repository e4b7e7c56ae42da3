# An access token passed as an ID token

**Found by** a model testing access and credentials, with a mock issuer. A token in the form of Keycloak's access tokens, made for another application, logged in, enrolled a device and used a helpdesk's role.

**Cause.** Only the header `typ: at+jwt` marked an access token, and the common providers do not set it.

**Fix.** The claims by which Keycloak, Cognito, Entra and Okta mark an access token are refused too. No real provider was run, and an access token that has every claim of an ID token and no such mark cannot be told from one.
Requiring `azp` to be the audience was rejected: Google's ID tokens for a mobile application name that application there.

**Test.** The cases named "access token" and "application token" in `internal/auth/oidc/claims_test.go`.

**Cost.** A provider that puts `scp` into its ID tokens must stop doing so.

## The fix refused the ID tokens of AD FS

**Found by** a model reviewing the fix, from a published example of such a token, and shown with a mock issuer. No release had it.

**Cause.** The scope `allatclaims` makes AD FS copy the access token's claims to the ID token, `scp` included.

**Fix.** An `scp` that lists `allatclaims` marks nothing. An AD FS access token with that scope and the configured audience therefore passes, as it did in v0.4.0.

**Test.** The case "AD FS ID token".
