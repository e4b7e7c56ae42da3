# Staff login and provider keys

**Problem.** Staff kept an ID token file fresh with another tool. A rotated provider key locked them all out with no log line. The verifier also
assumed a provider that follows the specification and serves one organization.

## What providers do

| Behavior | Before | Now |
|---|---|---|
| Google, Apple, GitLab.com and others sign for anyone | Anyone could enroll | Refused without a restricting claim. `email_verified` alone does not count |
| Entra marks an unverified email with `xms_edov` | Trusted | Ignored like `email_verified: false`, as a boolean, a number or a string |
| Entra replaces more than 200 groups with a reference | Attributes silently missing | Refused with that cause, if a mapping reads the claim |
| A key set has a curve that the library lacks | The whole set was invalid: only an unknown `kty` was skipped | Every undecodable key is skipped |
| Access and logout tokens share issuer, audience and key | Accepted | Refused |

An absent `xms_edov` at first still counted as verified, because it is an optional claim. [That was a bug](bugs/entra-email-counts-as-verified.md).
The check of public issuers runs before the log, and not in it, so a stored provider still loads. It then enrolls nobody, and the status says so.

## Keys

Controllers could fetch keys themselves. They would need a route to the provider, and an outage of either would become an outage of both.
`oidc sync` runs on an admin's machine instead. Its first sketch put the whole provider with `expected_index`, which any enrollment would make
fail, so it has an update of its own. It sorts the keys, so that a provider's order causes no write. A put without `jwks` keeps the stored keys, or every `apply` would undo it.

Refusals for an unknown key are counted only for enrolled staff. Enrollment is anonymous, so counting it would let anyone raise the alert.

## Refresh

Providers may end a login whose refresh token is used twice, and a proxy and the CLI share one. A file lock serializes them, and the holder reads the
file again. A refresh is never canceled, because the answer may hold the only valid token. It starts at half of the ID token's lifetime, measured on the
local clock from its arrival, so that a wrong clock does not matter. While the token is valid, a silent provider delays a command by 2 s.

The first version waited those 2 s in every request, and at exit waited for a connection that would never open. Both now depend on the one refresh in progress.

## Against a real provider

The npm package `oidc-provider` 9.17.0 ran on loopback with its device flow, rotating refresh tokens and ID tokens of 10 s. For 35 s, a proxy with 8 s sessions and four
concurrent CLI commands shared one login: 270 of 270 operations succeeded, with 6 refreshes and no refused one. That run found two faults. `cluster status` showed an unknown key only if
the controller that answered had refused it, so the client now gathers those warnings. And `login --oidc`
first tried to refresh the dead login that it was replacing, and printed that failure before its prompt. `mockoidc` has no device flow, so `make test` uses
a small provider of the project's own. The Google and Entra cases were tested only with tokens made by hand.
