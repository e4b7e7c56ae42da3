# Missing knowledge removes nothing

## Problem

In v0.3.0 the latest answer replaced the best one. A ticket listed listeners, and an ingress dropped whatever it omitted. So a controller that had restarted and
could not hear a host's routers emptied a working ticket, and one that had stopped hearing them offered a dead listener for ever. In the other direction, routers
kept no memory of a revocation, so a controller that returned from before it allowed again. Directed tests on real processes found ten such faults.
The seeded simulation had found none: it ran a copy of the gateway, and none of its checkers said that one controller must not be worse than none.

## First, the simulation

The gateway now takes a clock, a `Wire` and an `Executor`, and its periodic work is exported as steps. `Start` and `ServeConn` run them on goroutines, and the
simulation on its timers. The scheduler, the pacing of statuses and the check for duplicates stay outside the simulation.

Running the real one found a fault at once. The copy had never announced a directory digest. The real one announced it while routers were still
connecting, so every start of a controller made devices look up a partial directory. It now announces none during its warm-up.

Two checkers judge by the frames alone:

- *knowledge:* with only controllers and hosts failing, a dial succeeds if an earlier one left everything in the caches and nothing was withdrawn since,
  or if one controller with quorum hears every router. No stream between unchanged parties is reset.
- *denial:* a router that has been sent a definite denial opens nothing for it until a grant follows.

`TestPartialKnowledge`, seeds 0 to 299, on the tickets, blocks and binds of v0.3.0 (commit 1284915 with the checkers added):

| | Failed seeds | First seeds |
|---|---|---|
| knowledge | 35 | 2, 10, 16, 23, 46, 61 |
| denial | 10 | 22, 43, 109, 112, 139, 157 |

A wrong guess: random half-connected restarts, of any controller for a random time, failed none of their 100 seeds. The fault needs the controller that the ingress prefers, for long enough, and
a refresh of the ticket meanwhile. A third kind of run does that, and 9 of its 100 seeds failed. Another: the first checker demanded a dial's success after a host's
restart that no live controller could hear of. Nothing can provide that, so after a restart it now asks only for what an informed controller could give.

## Verdicts

A request names the terminators that the ingress holds, and the reply has a verdict on each. Options:

| Option | Outcome |
|---|---|
| Prefer the controller that hears the most routers | Not built. With thousands of routers the counts differ by one all the time, and every router would follow the same controller. |
| Keep every omitted listener, and add only a list of denials | Not built. A v0.3.0 controller revokes by omission, so a new ingress would keep a revoked host. |
| A verdict for each held terminator, whose zero value is "withdrawn unless listed" | Chosen. A new controller always states one. An old one sends none, and gets its old meaning. A listener that the request did not name is untouched. |

Policy is judged on the held access, with no presence, so a controller that cannot hear a host's routers still revokes it. A pending block is "unknown", since routers enforce
those themselves and the controller's may have ended. The verdict is for each egress, because a controller that heard one of two cost the listener its redundancy.

Ranks are dense numbers within one answer. If the best listener is unknown, the standby would be listed first, so the listed ones keep their offset from the unknown one.

## Asking another controller

Asking all five after each `NO_TERMINATOR` multiplies the load of a failure, which is why v0.3.0 had a shared budget, which one device could use up.
Two controllers that hear the same routers give the same answer, so each status carries a digest of the routers heard, and the router asks only those with another digest.
After a fire all survivors have the same one, and nothing is multiplied. A controller that is overdue is not asked: the dead ones have old digests, and a dial would wait for them.

The first version took an absent digest for "different". `TestFailuresAreNotMultiplied` then counted 3,000 requests for 1,000 calls, which is what old controllers would have got.

Seed 49982 showed a hole. For a second or two after a cut, a controller still claims the routers that it has lost, so its digest equals the others'. If a host restarted just then, the ingress got
the old listener, saw no other opinion, and never asked again. A ticket in use that lacks an announced listener is now asked for at each heartbeat, for at most 7 s, and so is one that is dialed with no reachable listener.

## Denials

One table at each router holds subjects from notices, and refusals from answers. An allow counts only if its index is not below a matching entry. The table is fair among
identities, so a flood of refused names evicts only the flooder's. A notice that is not definite (a changed policy, an edited service, an overflow) is never stored:
survivors may be one index behind it, and would then be unable to allow anything that it names.

A host remembers its own revocation, because its other router may reach only a stale controller. The index comes from a router, which may lie, so a statement from a
controller that has proved itself current since the report overrules it. Hosts do not remember their clients' denials. The ingress already does, and the first open races on both routes anyway.

An egress lifted a denial whenever the floor of the access was above it. That floor includes the index of the host's bind, so a host that bound after a block undid it. Remembered denials use the claimed index alone.

Ended blocks are remembered by digest. A router that never saw the block waits for the controller with the greatest index, where it used to wait only for one with quorum.

## No refetch after a death

Each change of a service's listeners made every ingress refetch its ticket: 1.2 million in the reference fire. Options:

| Option | Outcome |
|---|---|
| Announce nothing, and let each ingress find out | Not built. Early data sent to a host that exited minutes ago ends in `OUTCOME_UNKNOWN`. |
| Announce the live terminators, and rank the others last | Not built. That is removal by omission again, from a half-connected announcer. |
| Announce the live ones, and those that are lost by evidence | Chosen. |

In `TestListenersDeathAndReturnRefetchNoTicket` a death and a return cause no request. A host that restarts has a new binding, so it is a new listener, and tickets in use fetch it.
A listener that stays in the ticket after its exit took opens from a device that had once resumed a stream to it (seed 2763), so the ingress refuses those.

## The rest

- **Health** is a field of the bind. The host refuses opens itself, so the flag only has to reach the controllers when they are there. A separate message was not needed.
- **The 257th service.** A v0.3.0 host accepts tokens with at most 256 services, and grants of at most 512 bytes for one service. A signature for each service would cost 77 ms of CPU
  for a login with 4,096 (estimated at 20 µs each). So a login brings a few grants with lists of differences, and a device uses them only when no controller gives it a single one.
- **Direct links** no longer depend on controllers. Ingresses then tried earlier, were refused by an egress that had not noticed yet, and backed off. A refused attempt now makes the egress probe its links.
- **A failed `skip_cache`** made the device leave its ingress for a router that had no controller either, and no confirmation. The ingress now answers from its cache.
- **Logins behind takeovers.** Readers decoded every report, and applied those up to 16 KiB under the table's lock. Readers have no class, so logins queued behind them.
  Reports over 2 KiB now go to the background class undecoded. `TestLoginDoesNotWaitBehindTakeover` shows the order. The gain in a fire was not measured by itself.

## 100,000 seeds

Seeds 10,000 to 109,999 ran in 1,735 s on four niced cores of a busy machine: 80,000 of `TestSimulation` and 20,000 of `TestPartialKnowledge`. The first 61,000 ran on the code of
about commit 1efd299, and the others on 933fa22. Three failed. A seed's schedule changes with the code, so each reproduces only on the code that ran it.

| Seed | Checker | Cause | State |
|---|---|---|---|
| 49982 | knowledge | See "Asking another controller". | Fixed, with `TestHostThatRestartsJustAfterControllersCutIsFound`. |
| 107829 | denial | A repeated bind was refused, and 3 ms later the egress passed an open to the existing terminator. The refusal is remembered under the service's name, and the terminator waits for its own recheck. | Fixed: the refusal is also remembered under the binding, and checked at each open. `TestRefusedBindEndsExistingTerminator`. |
| 108003 | recovery | A device dialed, with early data and a 40 s old offer, a retained listener that had gone. The ingress had not probed it, and passed the open. The dial had not ended 3 s later, although another listener was live. | An ingress took every open for a resumption once the device had resumed any stream to that listener. Toward a listener that may be dead, that now lasts 5 s. `TestDialAfterEarlierResumptionAvoidsDeadListener` fails without it; that this was the cause in the seed is inferred. |
