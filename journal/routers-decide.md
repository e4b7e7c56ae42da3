# Routers decide from the replica

[The feed](policy-feed.md) first ran beside the cached answers, and only took access away. This entry has the switch, and [the feed's page](../docs/internals/feed.md) the rules.

## Problem

Two paths decided each open. A controller confirmed every session at every router, an egress had every new access checked, and a table with nine shapes of key remembered what had been refused.

- With no controller, a router served only the devices that it already knew.
- [A host's router that missed an unblock](bugs/cut-off-egress-enforces-lifted-block.md) kept resetting streams.
- [An egress's denial](confirmed-denials.md) could cover a dial that had followed a grant.

## What went

| Revocation traveled by | Now |
|---|---|
| Confirmations | Gone. Controllers still answer routers of v0.4.1. |
| Denials in statuses | Gone, likewise |
| Refusals | Gone as a carrier: a refusal brings the feed up to its own index |
| Verdicts that deny a ticket's listener | Gone, with the versioned records of listeners |
| Revalidation | Only for a missing record, an attribute statement, or to confirm a denial |
| Change hints | Only refresh tickets and binds, and decide no client's access |
| `Revoke`, an egress's `Denied`, block lists | Stay: the owner must close circuits, a stale ingress must hear from the egress, and a pending block has no index |
| Attribute statements, service statements, key sets | Stay, because hosts distrust routers and get no feed |

| It was remembered in | Now |
|---|---|
| The table of denials, and its copy on disk | Gone |
| The egress's history | Gone. The replica keeps its last 64 transfers' lost rows, which the ingress uses too. |
| Denial sets | Went with the feed |
| The egress's accesses | Keep a verdict only while the replica lacks the record |
| The store's history | Stays for the owner's sweep, the hints and routers of v0.4.1 |
| Pending blocks, a host's revocation and attribute losses | Stay |

One small memory is new. An ingress keeps the word of an egress or its owner from ahead of its replica, for one client and one listener, until the replica is as recent.
Retained and saved sessions went too.

The change added 2,795 lines of Go and deleted 2,060, without tests and generated code. So the product grew. Files of 309 lines in all now exist only for v0.4.1.
The growth is what is new: verifying tokens, listing services, proofs of lifted blocks and local tickets.

## Results

150 seeds of `TestPolicyEdits`, on the commits before and after each step:

| | Requests to controllers | Ends of circuits that the replica allowed | Opened from ahead of it | Across a gap |
|---|---|---|---|---|
| Before the ingress decided | 91,539 | 8,507 | 35 | 100 |
| After | 83,905 | 8,795 | 9 | 24 |
| Before the egress decided | 82,957 | 8,726 | 8 | 22 |
| After | 81,114 | 8,998 | 9 | 11 |

That test is mostly edits and refused dials, so it understates the gain. In `TestWarmConnectAsksNoController` neither end asks anything through 20 edits.

Real processes on four shared cores, one run each:

| | Feed beside the old path | Now |
|---|---|---|
| 150 deleted services and 1,000 devices: growth of the ingress | 13 to 15 MiB | 6 MiB |
| 20 narrowing edits among 300,000 identities: an edit, p50 and most | 8 and 14 ms | 6 and 8 ms |
| Checks by 50 routers during those edits, beside 1,238 connects | Not counted | 5, and no confirmation |

A presented token costs its ingress one signature verification, 88 to 113 µs with its parsing on a busy machine. A login through that router costs none.

## Options

**An answer from ahead of the replica.** A status follows a write by up to 0.5 s, and a refusal can precede it.

| Option | Verdict |
|---|---|
| Hold each refusal and allow until the replica reaches it | That was the plan. It is the table of denials again, and a list of allowed services in each session. |
| Suspect the whole identity until then | Four lines, and used for controllers of v0.4.1. But if the controller then dies, a survivor takes away what the edit has left. |
| **The answer carries the missing notice** | The request names the index that the router has heard of, so the controller keeps nothing. It costs at most 4 KiB, on the answers of one round trip. |

A refusal also carries the identity's record, or a gap in the history would leave it unexplained. It discloses none unless the router names the key, or the identity is blocked or deleted.
An identity that has no key yet gets no record: the feed never announces a first key, so that record would deny for good.

**A record that the egress can trust.** The token on the first open costs 600 bytes and a verification. The ingress cannot tell which open is the first at that egress, so it would send it often.
One check for each unknown identity needed no new message. The open passes meanwhile, as before.
To hold it only when a loss may concern it, the replica keeps the old version of each narrowed policy, and matches its targets. Without that, every edit would delay the first opens of all services.

**A token from ahead of a cut-off site.** A token's record was valid only at its own index, so any write since the cut made it useless there. It now names the last change of any identity (`ridx`).
The identity's own last change would be better, but the store does not keep it.

**A ticket at a router that no client has used.** Both were built.

| Option | Result |
|---|---|
| An egress prefetches the tickets of its own listeners ("Keep the tickets of a router's own listeners, and export its feed index") | 50 changes among 1,000 listeners refetched 102 tickets, where a test allows 10. Each return of a line refetched them too. |
| **It builds one from its binds, when a device asks and no controller answers** | No request and no memory in normal operation. A terminator that the router hosts has no bind, so its ticket is still prefetched. |

A router that neither hosts the service nor has had a client of it still needs a controller. A pass names its ingress, so a device cannot carry a ticket.

**A denial and a grant that cross.** The egress deferred a denial for up to 1 s while opens kept arriving, and then denied them all. `Denied` now ends at the last circuit that the egress had seen when it asked.
That alone would spare for up to 40 s a circuit that had used only the other egress. A second denial after a delay has the same race, only rarer. So the ingress names its later circuits, and the egress asks again: the order follows from the messages, with no timer.

**A lifted block.** Only a controller may end a block, and the cut-off egress reaches none that knows. So controllers sign that a block was lifted, and the ingress carries that.
The egress tells the host only after 1 s, because the host would reset streams that use its other router.

## What went wrong

- **`has_session` had meant more than it said.** A confirmation proved that a controller had just answered, so the tickets followed. With a verified token alone, a client left an ingress that had its tickets for one that had none (`TestClientKeepsIngressThatHoldsItsSession`). Waiting for all tickets was wrong too: a device leaves a standby that has no session after a few seconds, so a slow controller would have been asked for the same tickets by a third router. A router now announces a session once the tickets have arrived, one has served, or a controller has been heard since.
- **The first proofs covered only blocks that were never committed.** Usually routers carry a block to the majority, which commits it, and the unblock comes later. The ingress had seen that block end with no proof, and 10 of 10 streams failed if it had then lost its controllers. It now fetches the proof when the feed shows the unblock.
- **A token was held to `session_ttl` only when it was verified.** After the limit was lowered, a staff member's old token kept opening circuits for its whole 10 minutes, where a controller refuses it. A script with real processes found that. Refusing such a token at once made every device's next connect wait for a login (`TestHeldOpenOvertakesBackgroundChecks`). It now opens circuits for one more of the new lifetimes.
- **The sweep of circuits indexed an empty path,** and would have crashed on a circuit that had no route yet. The old sweep had the same line, and ran less often.
- **Each open searched 21 minutes of changes** for a lost attribute. The result is now kept with the record.

An independent test then found three faults of one kind. A circuit used to claim the index of a controller's answer, which came with everything that the ingress had to enforce or pass on.
It now claims the replica's index, and an egress says nothing about an edit up to that index. But the ingress still took two things from answers alone.

- **`close_on_session_expiry` came from the ticket.** With a ticket from a controller that had missed the edit, the stream outlived its session, although both routers knew better. After the setting was cleared, the same stream was reset. The greatest index now decides.
- **A lost attribute reached the host** with the first open, minutes after the edit, if the ingress had the loss from the feed and then no controller. Such an open now claims the index before the loss. The first fix lowered the circuit's own index, and an owner that had missed just that edit then reset a stream which the edit allowed. To hold every first open at the egress instead would make all of them wait for a controller for 21 minutes after a broad edit.
- **A new token at the ingress excused the statement.** No router sees which token a device gives to the host, so an older one could overtake it. The first open now waits for the statement, once for each identity that has lost an attribute.

## How it is checked

The oracle still rejects any open that no committed state allowed. The comparison of the two paths became an assertion that the replica allows each circuit that an ingress opens, unless it is behind or has a gap.
1,500 further seeds each of `TestSimulation`, `TestPolicyEdits` and `TestPartialKnowledge` passed. So did 320 each in which every second controller had no feed.

Of 19 mutations, 13 failed a test of the routers or the simulation at once. The missing notice beside an answer has a test at the controller.
The other five passed, because another mechanism hides each: a ticket expires with the lease, and either end tells a host of a lost attribute. Each now has a directed test.

On real processes, eight kinds of revocation each ended streams and dials within their bound, and stayed in force across a restart of both routers. That held with an ingress or an egress of v0.4.1 and either end cut off,
with only controllers of v0.4.1 left, and with the ticket cache off. A restore and a forced recovery ended what the lost writes had granted, and an old `router-feed` or `router-state` readmitted nobody.

## What remains

- One release later, the confirmations, the denials in statuses and `lostPermissions` can go.
- The controller's benchmark still imitates routers of v0.4.1, so it measures confirmations that this release no longer sends.
- An ingress that restarts forgets an egress's refusal. The egress then refuses again.
- An ingress with no controller has proofs only for the blocks that it has seen end, and for the last 64 committed ones if their unblock followed within 21 minutes.
- The changes of identities are still not compared between diverged histories, and a token names no history.
