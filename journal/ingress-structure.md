# The structure of the ingress

## Problem

The ingress was the largest package of the connect path, with 4,180 lines apart from its handling of load. `Ingress` had 177 methods, and every one could touch every table.

## Decision

`Ingress` now only dispatches the router's events, and has about 30 methods. The package has 3,720 lines, counted the same way.
The first version counted 3,630, but 87 of its saved lines were assignments joined on one line. They are separate again.

| Type | Holds |
|---|---|
| `routeTable`, `routeEntry` | Routes, their probes, hints, suspicion and direct links |
| `ticketCache`, `service`, `listener` | Tickets, what devices were told of them, and each listener's reachability |
| `CircuitTable`, `endLog` | Circuits, their owner, and their ends until the access log has them |
| `Client` | One connection's session, and what waits for a controller |

| Removed | What does its job | Price |
|---|---|---|
| Queues of waiting, unanswered and acknowledged ends, and four states of the saved backlog | One log with two cursors. A new epoch moves a cursor back. | A new owner also gets the reports in flight, at most four. Readers omit the duplicate events, but a count of opens or of dropped events may include them twice. |
| Shared sets of services, their sweep, and a second set for services that a dial allowed | Each confirmation retains its tickets for the longest lifetime of a session | A connection keeps its confirmation, with 4 bytes for each service. A ticket ends 10 minutes after its last confirmation, where it ended 5 minutes after its last session. |
| The table of watches | The service holds its watch | |
| Scans of all circuits when a listener's reachability changes | The listener lists its circuits | 16 bytes for a circuit |
| A count of channels for each key | A sum over the identity's connections, of which a key has at most 256 | |
| Separate limits for waiting opens (8 MiB) and waiting requests (16 MiB) | One of 16 MiB | |
| A timer for each session | The heartbeat schedules the expiries of the next second | One pass over the connections each second |
| A timer for each route entry, which served probes and suspicion | A deadline for each probe, and one for each suspected link | |
| A second timeout for a controller's notice of a lost router (7 s) | The one of 8 s | |
| Two places that probed retained listeners, and two that failed routes | One each | |

The bounds on requests and probes are unchanged. **None of this has run at full scale.**

## Measurements

One open from the cache and its close, on the test fixture with no link, so that the listener goes from no circuit to one and back. Three alternating runs on a shared machine.

| A listener's circuits are | ns | Allocations |
|---|---|---|
| Only counted, before the change | 2,192 to 2,366; 1,970 to 2,200 in the second series | 14 |
| An `ordered.Map` (15b698c) | 2,473 to 2,791 | 18 |
| **A slice, with the index in the circuit** (42b8d14), second series | 2,238 to 2,376 | 14 |

The map frees its memory when it is empty, so a listener that is seldom dialed paid for it at every open.

2,000 new seeds each of `TestSimulation`, `TestPartialKnowledge` and `TestEarlierFaultsLeaveNoDependence` passed on each of 15b698c, 97b383d and 42b8d14, from 710,000, 720,000 and 730,000.

Of those from 740,000, on 739d977, seed 740616 of the last test failed the checker of takeovers, which was wrong. The circuits had moved 1.65 s after their owner's death, and the successor died 33 ms later.
That was between two of the checker's samples, so it timed both failures as one. It now also samples at each takeover.

Those from 760,000 found a host's crash on a failed path request, which the default seeds had passed. With its fix (9e200d7) all 6,000 passed.

## Faults of the first version

The seeds found neither. An independent reading found both.

| Fault | Cause | Test |
|---|---|---|
| One forged frame from a transit router crashed the ingress | A pass was found by its index in the route key, whose second ID is 0 for a listener with one egress. A path may name router 0, and the fixed array had become a slice. | `TestForgedPathFromRouterZeroCrashesNoIngress` |
| A route that a direct link had displaced was never probed again | It returned with an unanswered probe whose deadline had passed | `TestRouteThatWasDisplacedDuringItsProbeIsProbedAgain` |

## Considered and kept

None of these was built, except the first.

| Option | Why not |
|---|---|
| Close expired sessions at the heartbeat itself | Up to 1 s late, which with short limits exceeds the bound of `close_on_session_expiry` |
| Keep the last announcement and apply it again after each reply, in place of `isOvertaken` and `isOutdated` | Digests have no order. A reply that is newer than the announcement would lose live listeners, and a ticket without a usable one would be asked for again until a timeout. |
| Let a connection's first dial confirm it, in place of the first check | Each displaced device would fetch a ticket and routes that its ingress has, when the controllers are busiest |
| Rely on the route batcher's interval, without the limit for each entry | One failing entry would spend the burst that the others need |
| Treat the expiry of a hint as news of a link | No shorter, and redundancy would return only with the sweep |
| Remove the listeners whose passes come from a former member | Each of them with a circuit would be probed at once |

**Wrong guess:** that the four kinds of waiting, and the three kinds of probe, were duplicates. They end on different events, and only their storage could be shared.
