# An older ID token reverted a person's role

Superseded by [the order of ID tokens](../staff-names-and-token-order.md).

**Found by** a model reviewing the fix for a lost mapped role. A person became a helpdesk, and their phone logged in with its older, valid ID token. Their enrollment token was then void, and another helpdesk could block them.

**Cause.** That fix recorded the role of the token presented last for every identity of the subject.

**Fix.** Each controller remembers the log's time of an identity's last role change, and ignores a token issued more than a minute, the allowed clock skew, before it. A change of any provider clears those times, because a new mapping changes what an older token grants.

**Test.** `TestOlderIDTokenKeepsTheRecordedRole`.

**Cost.** The times are not stored, because the state must equal that of v0.4.0 members. After a controller loads a snapshot or a provider changes, an older token can revert the role until the person presents a new one: `TestKnownIssueOlderIDTokenRevertsRecordedRole`.
