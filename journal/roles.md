# Roles, and authority that outlives a request

**Problem.** Only an admin could read anything, and each handler chose its own check. Three of them ran at any lease age, so an isolated
controller gave backups to a deleted admin for ever. An enrollment token replaced another admin's key after its creator was deleted. A blocked
person enrolled again as `NAME+phone`.

## Where the permission is checked

| Option | Verdict |
|---|---|
| Wholly in middleware | It runs before the body is read, so it cannot wait for `min_index`, and would deny an admin who is newer than the controller's state |
| In each handler, as before | A new handler is open until someone remembers |
| A table in middleware, which passes the permission to the handler's check | Chosen |

A route with no row is not served. The remaining hole is a handler that never calls the check, so a test walks the protobuf registry and calls
every procedure as an identity with no role, a viewer and a helpdesk.

A helpdesk's `unblock` is an `Apply`, which existing clients already send. A separate procedure would have left the log with nothing to check, so
the log restricts the content instead. Writing the test for "no role raises its rights" gave the cases: a token for a target that is promoted
later, a put that reuses the listed hash of an admin's token, and a block of a role holder through a second device that has no role.

## Roles from an ID token

Storing the mapped role at enrollment, as attributes are, was the first plan. A promotion would then need a new enrollment, and the log
could not tell that a mapping had been removed. The actor now carries the claim that granted the role, and the log looks that claim up in the provider's
present mappings. Carrying only the role was rejected: it stays valid while any other group has that role.
The identity still records its last mapped role, only to keep a helpdesk from changing it. A person who was promoted and has never
used the API is not protected yet, which gives a helpdesk no right that it lacked.

## Tokens

A redemption is a late write by the token's creator, and is checked as one. A newer token removes the older, through an index by target:
a scan would be quadratic in a rollout of 300,000 devices. The index covers only tokens that have a creator. With the older ones included, a
controller that rebuilt it from a snapshot would differ from one that had not, after the newest of two was deleted.

## Blocking a person

A list of blocked subjects on the provider would outlive the identities, but `unblock` takes an identity's name, and the data plane checks
identity IDs. So the store keeps one invariant instead: all identities of a subject have the same block. It scans the staff, and only in a transaction that
touches a staff identity. Deleting them all removes the block.

## Replaying the log of v0.2.0

These rules change outcomes, and a controller replays its log after an upgrade. An enrollment that succeeded must succeed again, and must give
the state that a peer has in its snapshot. A new first byte for commands would stop every controller that is not upgraded yet. Commands
carry a `revision` field instead, and entries without it keep the old rules.
