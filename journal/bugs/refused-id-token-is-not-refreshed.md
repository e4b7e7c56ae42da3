# A valid refresh token was not used

**Found by:** a model testing long uptime.

**Symptom:** A following `audit` exited 6 when its first ID token expired. After the provider had replaced its signing key, clients sent the refused
ID token for up to half of its lifetime, and lost their streams.

**Cause:** A stream is checked against the token that opened it, and the command gave up once no stream was open. Tokens were refreshed only by age.

**Fix:** An open audit stream that ends with `UNAUTHENTICATED` is resumed at once. A refusal makes a refresh due, at most once a minute, and the
request or login is repeated once.

**Test:** `TestStaffDevicesAndWithdrawnProviderKey` and `TestAuditOutlivesItsIDToken`.

**Cost:** A login with a refused ID token is sent twice before it fails.
