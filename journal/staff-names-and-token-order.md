# Staff names, and the order of ID tokens

## A name stood for a subject

**Problem.** An account was recreated with the same email address. Its enrollment conflicted, the command took that for a second device, and enrolled `EMAIL+HOST`. `block EMAIL` exited 0 and blocked the old subject.
The converse was wrong too: after a change of address, `enroll --overwrite` created a second identity. The old key stayed valid, and the new identity had none of the policies or the role.

**Options.** Letting a block cover every identity with the name would block a stranger who inherits an address, and would leave policies and roles ambiguous. Renaming identities breaks the rule that an ID has one name,
on which certificates and the access log rest. So a person keeps their first name, and nobody else gets it, or the newer one. A lookup by the newer name finds the identity, so that `block` works with either.

The controller checks at every revision, and the log repeats the check from revision 3. A name that a manifest chose, and that is no address, is not reused: an ID token alone would then replace an admin's key.

**Cost.** A recreated account needs an admin to delete the old identities. One human at two issuers needs two names. Each enrollment scans the staff identities a few times.
Names that were shared before, or that a provider exchanges between two enrolled people, cannot be repaired automatically. The status lists them.

## A block of a shared name

**Problem.** For such a name, `block` covered one person and exited 0. Only the status said so.

| Option | Why not |
|---|---|
| Refuse the block | After an exchange of two addresses both names are shared, so neither person could be blocked. |
| Block everyone of that name | The operator could never block one of them alone, and an unblock needs quorum. |
| **Block the identity of that name, and fail while another person of that name is not blocked** | Chosen. The error names the other identity. |

The first version returned `CONFLICT`, which promises that nothing has changed. The error now has no code, like that of a block that only some controllers accept.
Recording a new name is a write, so each controller also keeps in memory the names that it has seen at logins. An exchange during an outage is thus noticed too.
A restart, or a snapshot from the leader, first lost those names. They now belong to the store and not to one line of snapshots, and a background task saves them in `presented-names`.
Only a name that differs from the last one causes a save, so ordinary logins still write nothing. The login [waits for that save](bugs/crash-lost-a-presented-name.md).
A name that the provider has changed, and that no ID token has shown yet, is unknowable.

## ID tokens were dated against cluster time

**Problem.** A token counted as old if its `iat` preceded the last change of role by a minute. Entra backdates `iat` by five, so a demotion was ignored. The times were in memory only, so a snapshot or an edit of a provider let an old token undo a promotion.

**Choice.** The store keeps the `iat`, name, attributes and role claims of each person's newest token. Tokens compare only with each other, in the log, so neither clock matters. The recorded attributes also let a put restore one that a put removed.

- Recording every new `iat` would make each refresh a write. It is recorded only for people with a role, for whom the order matters, and does not count as a change of the identity.
- A hash of the mappings, to tell when a record is stale, would let any edit of them revive an older token. The record is stale only if its own claims no longer grant its role.
- Two tokens of the same second are taken in the order of arrival.

**Cost.** One background write for each staff subject after the upgrade, and one for each new token of a person with a role. Until revision 3 is active nothing is stored, and the last token presented sets the role.
A login only queues that write. An admin request waits for it: with both followers paused just before, `cluster status` and `get` took 0.5 s, and a login 0.03 s.

## The client assumed one provider

| Assumption | The specifications | Now |
|---|---|---|
| The secret goes in the body | The default is the header, and each client has one method | Follows the metadata, and tries the other after a refusal of the client |
| A scope is refused at the start | It may depend on the user | Drops the default scope and asks for a second confirmation; a configured scope is named in the error |
| A refresh returns an ID token | It may not | Repeats it once with the scopes |
| A token lasts `exp - iat` from its arrival | `iat` may be earlier | Uses the response's `Date`, then the local clock. A token of 10 minutes was taken for 15 |
| A name claim is a valid name | Any string | Replaces the ASCII characters that a name cannot have. Allowing `#` would have collided with the access log's `#ID` |

`prompt=consent`, which OpenID Connect asks for with `offline_access`, is not sent: RFC 8628 has no such parameter. Besides the mocks, enrollment and refresh were run against npm's oidc-provider 9.18.0,
with a public client, each method for the secret, a client with fewer scopes than advertised, and rotating refresh tokens.

**Tests.** `internal/controller/staff_claims_test.go`, `internal/controller/namesake_test.go`, `TestLoginAndRefreshAtStrictProviders`, `TestBackdatedIDTokenExpiresOnTime`.
