# A controller with an empty disk trusts a removed one

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** It accepts any controller certificate under the CA until its first renewal.

**Cause:** The list of revoked issuers reaches the credentials file only with a rotation of the CA, and a start with no state replaces it with an empty one.

**A fix that was undone:** Commit 4eb01ca9 saved each removal, and kept the list without state. A tester (a model) then restored a backup on a controller whose removal that restore undid. No other controller could rejoin, and no router connected, which is worse.
A removed controller that signs a later epoch looks the same whether its operator or a thief runs it, so a fix needs the operator's word.

**Tests:** `TestKnownIssueStoredCredentialsTrustALaterRemovedController`.
