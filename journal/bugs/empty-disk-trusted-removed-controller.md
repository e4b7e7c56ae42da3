# A controller with an empty disk trusts a removed one

**Found by:** a model that read the journal and the documents for known bugs.

**Symptom:** It accepts any controller certificate under the CA until its first renewal. If a removed controller had been restored from an earlier backup, the empty one followed its cluster epoch, and could pass it on to the running cluster.

**Cause:** The list of revoked issuers reaches the credentials file only with a rotation of the CA, and a start with no state replaces it with an empty one.

**A fix that was undone:** Commit 4eb01ca9 saved each removal, and kept the list without state. A tester (a model) then restored a backup on a controller whose removal that restore undid. No other controller could rejoin, and no router connected, which is worse.

**Fix:** Each removal is saved again, and `cluster add` gives a new controller the list. The empty controller drops the list only if a refused controller shows a later cluster epoch, and no other controller with data has answered for 5 s. That is the state after such a restore, whose other members start empty.

**What remains:** In that state a thief who runs the removed controller sends the same messages as its operator. Credentials from before the removal cannot know of it.

**Cost:** The rejoin after such a restore takes 5 s longer.

**Tests:** `removed_controller_test.go`, and `TestKnownIssueStoredCredentialsTrustALaterRemovedController` for older credentials.
