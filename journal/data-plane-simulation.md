# Deterministic simulation of the data plane

## Problem

The router, the dial machine and the endpoint were rewritten at once, each with tests against a fake of the others. The old
[ownership simulation](ownership-simulation.md) modeled links, controller selection and the dialer, which is where the new design keeps its decisions.

## Design

`internal/dataplane/simulation` runs the real `node.Node`, `device.Machine` and endpoint, with real tokens and encryption. A controller is the real store, decision, routing and circuit
code behind a model of the gateway and of consensus. A run has 3 controllers, 4 edge and 3 transit routers, 3 hosts and 2 clients, and one of six kinds:

| Kind | Faults | Also required during them |
|---|---|---|
| Policy | revocations, grants, blocks, draining routers and listeners | revocation in 2 s; every other dial and stream works |
| Controllers | any number stop, lag or are cut off; one transit router stops | no dial fails, and no write waits 1 s |
| One router | one router or connection at a time | no dial fails, and no write waits 2 s |
| Everything | up to 14 of 17 kinds, for 5, 30 or 90 s | |
| Limits | routers stranded with a stale controller, past two limits of 10 s | |
| Compromise | one router withholds, delays, alters, replays, and forges closes, segments, offers and opens | |

Ten checkers run in all of them. They judge by the run's own record of policy and by the frames on the wire, not by a controller's state.

- **Key material** comes from `cryptotest.SetGlobalRandom`, which is one source for the process. A reader passed through every constructor would allow parallel seeds, but would change
  the product for a test. Large runs use several processes instead.
- **A seed costs 53 to 70 ms** for about 21,000 steps and 95 s. The guess was that public-key work would dominate. It is under half, with a beacon signed only every 30 s; heartbeats and statuses are most of the rest.
- **The race detector** made a seed take 570 ms, and has nothing to find on one goroutine. `make test` runs 300 seeds without it.
- **Not simulated:** the transport's scheduler and bandwidth, the gateway's goroutines, consensus, staff sessions, datagrams and services that a router hosts.

## Bugs found

Seeds are those of the commit before each fix. Each but the last two has a test of its own.

| Found by | Bug | Fix |
|---|---|---|
| Seed 22 | After a bind was revoked, informed controllers answered `NO_TERMINATOR`. The router then asked a stale one, and opened circuits on its ticket. | No controller behind a known revocation is asked while an informed one can answer. |
| Seed 238 | One egress denied a circuit. The ingress, with only a stale controller, reopened it through the other: 700 circuits in 4 s, each delivering data. | The ingress keeps the denial until a controller that is current, or has its index, allows it. |
| Seeds 410, 1052, 1808 | The streams of a closed listener could not move to another ingress or a restarted egress, because no ticket listed it. | It stays bound, with weight 0. |
| Seed 968 | An open that raced a listener's close ended with `OUTCOME_UNKNOWN`. | A closed listener refuses with proof for 2 s. |
| Seed 2001321 | A batcher with a full window sent items that were due a second later. An ingress asked for one route 1,000 times a second. | Only items that were due wait for the window. |
| Seed 2006169 | A host withdrew a bind and needed it again before the reply. It took the reply for a binding that the router had dropped. | A reply that an unbind has overtaken is ignored. |
| Review | Any edge router could reset any stream: an ingress obeyed a close or a denial from every path, and a transit router forwarded paths that began before the edge. | Only a ticket's egresses may end circuits, and an edge router must be a path's source. |
| Review | An egress kept a lifted block for 21 minutes, for streams whose open had taken the other route. | Each refusal is put to a controller. |
| Review | An ingress reported lost clients to a listener one in each round trip, ahead of revocations. | Timeouts are rounded, so that closes share a message. |
| Seed 203878 | A router that refused a device while it had no listener stayed unused by its next listener for 5 minutes. | `Listen` shortens the wait. |
| Seed 250 | Routing's notices depended on map order, so 1 seed in 300 did not repeat. | Sorted iteration. 3,000 seeds then repeated. |

Review also found that one ingress could fill an egress's table of accesses. Each now has a share. That has no test, since the table holds 4 million.

## Checkers that were wrong

| Seed | What happened | Now |
|---|---|---|
| 963 | A takeover took over 4 s, because earlier partitions had doubled the detector's timeout. A revocation does not wait for that. | 2 s in the scripted test. In random runs 3 s, and more after [earlier interruptions](test-reviews.md). |
| 5156 | A route died under the last acknowledgment. The host, which had read and written everything, saw a reset 26 s later. No protocol avoids that. | Allowed if the client completed |
| 4922 | Early data went to a dead ingress, for a listener that had closed. `OUTCOME_UNKNOWN` is the right answer. | Allowed with both faults |
| 65 | A compromised ingress told a client that a circuit had closed, and kept it. | The router restarts when its compromise ends |
| 11960, 202201 | The check met an owner's return, or a heartbeat that had overtaken a report. | It waits for the heartbeat, and compares only equal epochs |
| 1038465 | At 50% loss on one hop a host sent 1.4 MB for 306 KB, since a sender goes back to the gap. That answers loss, not lateness. | A dropped frame pays its sender for one retransmission, [within a limit](test-reviews.md) |
| 3057836 | A client's frames were cut one way while its router's kept arriving, so it stayed for over 2 s. On TCP the reverse direction stops too, for lack of acknowledgments. An ingress that is heard and passes nothing on does hold a client this way. | Runs that bound stalls cut the reverse direction 300 ms later. The others keep the one-way cut. |

One exception is real. A client believes an ingress that says that it never sent an open, so a compromised ingress can make early data arrive twice. The ingress holds
the ciphertext and cannot prove that it sent nothing. Without that belief, the first dial after each restart of a host would end with `OUTCOME_UNKNOWN`.

## Safeguard removals

Each row removes one mechanism, and gives the first failing seed among 600.

| Checker | Removed | First seed |
|---|---|---|
| expiry | the expiry of tickets, passes and tokens | 52 |
| revocation | the ingress's recheck of sessions; of tickets | 48; 162 |
| revocation | the egress's recheck; the owner's commands; the choice of an informed controller | 136; 598; 160 |
| ownership | the check of a command's owner and epoch; the epoch's increment | 51; 1 |
| delivery | keeping early data with its listener; the record of stream numbers | 0; 9 |
| secrecy | the proof of the caller's key; the check of signatures; encryption of one segment | 5; 5; 0 |
| load | all backoff; the backoff and budget of probes | 4; 107 |
| leak | the audit timeout; deleting an old epoch's records; the sweep of accesses | 335; 1; 1 |
| continuity | the second route; a closed listener's entry in tickets | 410; 506 |
| takeover | replacing a silent owner | 1 |
| recovery | binding again after a lost router | 4 |

Only scripted tests caught the removal of: a controller's 20-minute mark, the ingress's record of a denial, a router's enforcement of pending blocks, the check before an
expired ticket attaches, forgetting a removed controller's pass key, and the fixes from review. Nothing caught the removal of the ingress's voiding of a removed controller's tickets:
the same change makes it ask for every ticket again, and the egress refuses the passes.

## The design's sequences

| Sequence | Test |
|---|---|
| A restarted egress rejects one copy of an open | `TestOpenSurvivesRejectionByRestartedEgress` |
| A forged rejection, acknowledgment or FIN | endpoint's `TestRouterCannotForgeOutcome`; the compromise runs |
| A replayed open, also at a restarted or cloned host | endpoint's `TestReplayedOpenDeliversNothing`; the compromise runs |
| A revoked device reconnects, or its ingress restarts | `TestRevokedDeviceGainsNothingByReconnecting`, `TestRevokedDeviceGainsNothingByIngressRestart` |
| Only the egress reaches a controller | `TestEgressEnforcesRevocationForIngressWithoutController`, `TestDenialOfOneEgressHoldsForTheOther` |
| An expired ticket at the other egress | `TestExpiredTicketAttachesOnlyAfterCheck` |
| Old time, or a withheld key set | secure's `TestTrustIgnoresOldAnswers`, endpoint's `TestDialRefusesExpiredStatementOrKeys` |
| A removed or lost controller's tickets | `TestRemovedControllersTicketsAreVoid`, `TestEgressRefusesRemovedControllersTickets`, `TestLostControllersTicketsExpire` |
| A new ingress at minute 15; a grant after the login | `TestDeviceChangesIngressAtMinute15WithoutQuorum`, `TestGrantJustAfterLoginWorks` |
| A close on a dead route; a vanished client | `TestCloseCrossesDeadRoute`, `TestVanishedClientLeavesNothing` |
| Every router restarts, and the host speaks first | `TestHostSpeaksFirstAfterEveryRouterRestarted` |
| 200 downloads on a slow line; a device that ignores marks or floods opens | endpoint's `TestSharedSlowLine`, `TestHandshakeFloodDelaysOnlyItsIdentity`, transport's `TestQuotaLeavesRoomForOthers` |

## Counted work

| Failure | Circuits | Device requests | Controller requests | Connections |
|---|---|---|---|---|
| The host of 2,400 idle streams dies | 0 | 0 | 3 to 4 | 0 |
| Both routers of 23 active devices pause for 4 s | 24 | 36 | 19 | 23 |
| 100 connects while each side reaches only its own controllers, cache on; off | 100 | 12 | 115; 210 | 1 |

With 40 ms between regions, a silent transit or egress router delayed a write by 110 ms, and a silent ingress by 161 ms when the client sent and 221 ms when the host did.

## Large runs

Two runs of 100,008 seeds each took 10 minutes on 12 cores of a busy machine. Each failed one seed, 1038465 and 3057836 in the table of wrong checkers.
The second, after the last fix, took 2.15 billion steps. It made 2.09 million successful dials, 1.43 million path switches, 90,000 crashes, 89,000 revocations, 51,000 takeovers,
1.17 million tampered frames and 17,000 forged opens, and rejected 278 commands from replaced owners.
