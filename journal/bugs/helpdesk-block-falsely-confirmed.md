# A helpdesk was told that it had blocked an admin

**Found by** a model reviewing the fix for providers of one issuer. Without quorum, a helpdesk blocked a staff admin's identity at a second provider. The command exited 0 and named the admin as blocked, who kept their access.

**Cause.** The helpdesk's authority was checked only within the target's provider, while the block covers the issuer.

**Fix.** The controller checks every identity that the block covers before it accepts it.

**Test.** `TestHelpdeskCannotBlockAnAdminOfAnotherProviderWithoutQuorum`.

**Cost.** One more pass over the staff identities for a helpdesk's block of a person.
