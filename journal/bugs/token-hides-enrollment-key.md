# A helpdesk's token hid an enrollment key

**Found by** a model testing access control. A token put through `Apply` with the key's hash stopped the fleet's enrollment, and lasted 100 years.

**Cause.** Only `CreateEnrollment` limited the lifetime, and only the request ID made a secret unique, for one admin.

**Fix.** `Apply` has the same limit. A token whose hash is that of any token or key gets `CONFLICT` before it enters the log.

**Test.** `TestEnrollmentSecretsAreUniqueAndExpire`.

**Cost.** One more ReadIndex for each new token or key.
