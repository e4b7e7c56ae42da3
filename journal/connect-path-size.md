# The size of the connect path

## Problem

The connect path is the non-test code of devices, routers, their transport and runtime, the SDK, and the controller's gateway, routing, decisions, presence and circuit records.
It was to end the work on failover, missing knowledge and overload smaller than it began. **It ends with 0.4% fewer lines and 3% fewer statements, but with 6% more tokens.** The aims for mechanisms are missed.

| | v0.3.0, regrouped (010fca9) | Before the second pass (8fe7385) | After it (83b2d21) | After the third (fd3fb01) | After the fourth (d3149d7) | Aim |
|---|---|---|---|---|---|---|
| Lines | 31,719 | 35,491 | 34,450 | 31,747 | 31,537 | fewer |
| Controller | 7,822 | 8,395 | 7,745 | 7,176 | 7,064 | |
| Router | 7,544 | 10,218 | 10,177 | 9,508 | 9,479 | |
| Endpoint and SDK | 11,559 | 12,325 | 11,656 | 10,625 | 10,581 | |
| Transport, runtime and admission | 4,794 | 4,553 | 4,872 | 4,438 | 4,413 | |
| Statements | 13,097 | 14,593 | 14,043 | 12,717 | 12,639 | |
| Tokens | 194,009 | 222,860 | 216,791 | 205,440 | 204,413 | |
| Named durations | 176 | 202 | 203 | 203 | 203 | 130 |
| Pacers | 14 | | 17 | not recounted | none removed | 7 |
| Failure detectors | 14 | | 15 | not recounted | none removed | 5 |
| Retry layers | 8 | | 10 | not recounted | none removed | 3 |

Before the regrouping, v0.3.0 (bd0df5d) had 31,608 lines. Statements are the `ast.Stmt` nodes other than blocks. Tokens are those of `go/scanner`, without comments and implicit semicolons.
Durations are the package-level constants of that type. All three were counted again for every column: an earlier script gave about 5% fewer tokens in each, and 204 durations for fd3fb01.
In the last three rows v0.3.0's figures are from its review, and the new ones from the lists below. Those were made from constants and types, and by another reader, so a difference of two means nothing.
The third pass merged state, and removed almost no mechanism.
Later fixes bring 2ae6038 to 31,603 lines, 12,650 statements and 204,855 tokens, with the same durations. One of them adds an eighteenth pacer, for [a host's backlog](host-backlog.md).

| | |
|---|---|
| Pacers | Levels; the credit for probes; the throttle for full lines; idle resumptions; a connection's window; a stream's congestion window; a batcher's window and interval; its optional items; the budget of controller retries; requests and announcements of routes; the window of circuit reports; an egress's sweep; identities' budgets at a controller; its inline budget; its status slots; its pause between rounds; its save of presence |
| Detectors | `liveness.Detector` on links, control connections and attachments; a link's lost probes; a connection's stall; a router's keepalive timeout; a controller's silent ticks; its suspicion of a router; the listener monitor; route probes; a stream's overdue acknowledgment; a host's limit on a client's silence; a device's stalled ingress; audits; a target's health check |
| Retry layers | A stream's open; the dial's next listener; the device's next ingress; a device's requests; the router's hedge among controllers; a batcher's backoff; unconfirmed tickets; circuit reports; closes; a host's path requests |

## First pass: switching mechanisms off

The guess was that the new mechanisms had made many old ones redundant. It was wrong: about 300 lines could go, of the 3,700 that had been added.

On d8ac09d, 40 mechanisms were switched off one at a time, and the directed tests of `internal/sim/dataplane` and the package's own tests ran on each.
A mechanism was removed only if no behavioural test failed and something else does its job. `deadcode` found the unreachable functions.

| Commit | What | What does its job | Lines | Price |
|---|---|---|---|---|
| 5e3c54e | The hash table that indexed an owner's circuit records | Go's map | -66 | [Memory and time](#the-circuit-index) |
| 12485f5 | Request IDs and a list of repetitions for the services that a router hosts | The controller pool's own retries | -46 | |
| 35fdaac | Endpoint methods that only tests called, and serial numbers of listeners | `ordered.Map` | -32 | |
| 0a35095 | Dead methods and fields | | -25 | |
| d513686 | Hints against single links (`avoid_links`), and their two special cases | Both ends report their links, and a notice names the lost ones | -25 | A v0.3.0 ingress's link hints are ignored |
| 3645b9e | A duplicate flag, and copies of one comparison | | -23 | |
| 8690e6f | The beacon cache's own table | `sync.Map` | -23 | Not measured |
| 5196984 | The cache of the limits in a decision | The snapshot | -19 | It had saved 0.27 µs of a dial's 15 ([dial-path.md](dial-path.md)). Not measured again. |
| 54f6f86 | Separate conversions of each reply at the edge | One function | -13 | |
| 97742f2 | The device's own avoidance of a silent listener | The ingress's reachability, which it pushes | -13 | |
| edf5c00 | Shards of the gateway's counters | One set | -10 | Three contended atomic additions for each request. Not measured. |
| 79f5126 | A second conversion of deadlines, and a second queue | | -4 | |
| 8cc42fb | Renames to the standard terms | | +4 | |

The three rows on the controller's dial path (5e3c54e, 5196984, edf5c00) spend speed for simplicity: an estimated 1 µs of 15 in all, where v0.3.0 made
464,000 circuits a second and the floor is 250,000. `holdfast-sim bench` was not run afterwards. If a floor is missed, revert these first.

### The circuit index

About 2 million circuits in 3,700 tables, opened and closed in turn. Three alternating runs on a busy machine:

| Index | Live bytes per circuit | ns for an open and a close |
|---|---|---|
| Linear probing, of our own | 84 | 865 to 1,119 |
| `map[uint64]uint32` | 110 | |
| A map whose key is `[2]uint32`, which needs no padding. Kept. | 99 | 1,382 to 1,706 |

The bound is 100, so there is no margin left. `TestLiveBytesPerCircuit` passed the second row, because it does not close circuits and reopen them.
The map does not shrink before the ingress's next epoch.

### Removals that failed

| Switched off | A test that failed |
|---|---|
| `isOvertaken`, `uncachedChangeAt` | `TestLateReplyLeavesNoOutdatedTicket` |
| The controller's warm-up, quiet mode and partial tickets. v0.3.0 routers also need them, and presence digests. | `TestStartingControllerAnnouncesOnlyWhatIsNewToRouters` |
| Unconfirmed listeners | `TestHostThatRestartsJustAfterControllersCutIsFound` |
| The device's `shouldResolveFirst` | `TestEarlyDataAvoidsHostThatDiedWithIngress` |
| The device's dial timer | `TestOnlyPlainDialLeavesSilentHost` |
| A route's `avoidedUntil` and its use as a last resort | `TestNewCircuitsAvoidDrainingTransitRouter` |
| The host's `PathRequest` and learned paths, about 170 lines | `TestHostAsksForPathWhenBothRoutesAreGone`, `TestIdleStreamSurvivesLossOfBothRoutes` |
| The link's lost-probe detector | `TestClientLeavesIngressThatCarriesNothing`, `TestSecondLossOfLinksIsFoundAsFast` |
| Repeated closes. Audits alone would take up to 46 s, where 30 are promised. | `TestDeviceThatIgnoresItsLevelHarmsOnlyItself` |

Tests also failed without router hints, `sharesTransit`, the ingress's records of refusals and of dropped services, extra attempts, `stretchWindow`, a token's successor,
the egress's retention and history, each notice of lost links or routers, and `isRegionSilent`.

1,000 random seeds passed without `PathRequest`, and without repeated closes. Only the directed tests caught either, so seeds alone cannot justify a removal.

Not tried, for a reason on record: inline scheduling (160,000 lookups a second against 274,000), the gateway's budgets (`TestFloodSpendsOnlyItsOwnBudget`), and running
the router on the endpoint's driver, which would change its behaviour under overload.

### Mechanisms that no test needs

None of those tests failed without the following. They stay because nothing else does their job, so each lacks a test.

- The ingress's retry at `linksSettleAt`, and `isLate`. Both came from a full-scale run (3d86840).
- `hasDetour`, `isImprovedBy`, `missingAt`, the list of withdrawn listeners, and the doubling of a listener's margin.
- The count that refreshes a device's offer, and `repeatAudit`.
- The link's restart after a slow sample, and the router's repetition of a refusal.

## Second pass: redesign

The first pass concluded that no large duplicate remained. That was partly wrong: rewriting parts removed 1,245 lines, while other commits added 204.

| Commit | Change | Lines |
|---|---|---|
| 793a371 | Derive routes and announcements from fewer structures | -360 |
| 5306055 | Run each lane of the controller's scheduler in order, and drop caches and wrappers | -267 |
| 8f43b1d | Derive endpoint state that was stored twice | -170 |
| 1dde49c | Make sdk.Client the shell of the device's state machine | -151 |
| 026684e | Keep a host's streams, sessions and accounts in ordered.Map | -89 |
| 5c855d9 | Share one probe credit between streams and the ingress, and make fifo.Queue a slice | -70 |
| b03b69a | Let a router's hosted services queue their own events | -64 |
| 6a8bc5c | Let the first check of a session share the waiters of dials | -32 |
| 7f0dbd7 | Keep denials across a router's restart, and fix four small faults | -23 |
| b13a160 | Move tickets and routes back to a returned region a few at a time | -19 |

### In the controller

| Removed | What does its job | Price |
|---|---|---|
| Floyd-Warshall, and a second search for constrained paths | One Dijkstra search, cached for each source on first use | [A route entry takes a third longer](status-fan-out.md#results) |
| The indexes of core links and of reporting neighbors, and a second copy of each router | A scan of the transit routers, and one immutable view | A router's connect costs two to six times as much |
| A service's cached tiers for each region and router | A sort for each ticket | Not measured for services with thousands of listeners |
| Separate tracking of changed and of excluded listeners | A selection is announced if it differs from the last | |
| Ordered and parallel lanes, a lane for reports, and a reader that waits for room | Every lane runs in order, and is bounded by its fair queue | One router's logins use one worker |
| The estimate of sweepers, and the cache that skipped the search for provisional terminators | One sweeper unless everything is checked; a scan each second | Not measured |
| Separate caches of the signing key and the key set; linked lists of attachments | One cache; a slice with room for one | |

Three alternating runs of 8fe7385 and 7f0dbd7 at scale 0.2, on 8 cores that other work also used. At 250,000 circuits a second none failed, and one cost 12.9, 11.8 and 13.2 µs before,
and 11.8, 12.4 and 13.8 after. At 30,000 logins a second one cost 104, 122 and 129 µs before, and 123, 130 and 136 after. But the generator lagged by up to 364 ms, and 0 to 18% of the logins failed before,
and 0.3 to 0.8% after. **So these runs do not show the floor for logins.**

Considered and kept:

| Mechanism | Why |
|---|---|
| Identities' budgets | A fair queue shares processors. It does not bound what one device writes to the access log, or the large replies that fill its router's connection. |
| Decoding large circuit reports on a worker | A takeover would wait in memory decoded, at several times the size |
| The hedge, the backoff and the second opinion of a router's requests | They answer silence, failure and missing knowledge, and each has its own test |
| Circuit records in chunks | The bound of 100 bytes for a circuit has no margin |

## Third pass: one state for each thing

Each part was rewritten around explicit states, with its behavioural tests kept. That removed 2,703 lines net of the fixes that came with it.

| Part | Record |
|---|---|
| Device and SDK | [device-states.md](device-states.md) |
| Streams and hosts | [endpoint-simplification.md](endpoint-simplification.md) |
| Ingress, from 177 methods to 32 on `Ingress` and three tables | [ingress-structure.md](ingress-structure.md) |
| Controller, and a router's pool of controllers | [control-plane-size.md](control-plane-size.md) |
| Transport | [transport-size.md](transport-size.md) |

**Lines are a weak measure, and chasing them did harm.** Some of the last savings only joined lines, and cb200e4 split 87 of those again. 40 lines of stack and helper code stand outside the counted packages.
One small simplification (7622686) made a host panic on a failed path request, which 9e200d7 fixed. Trimming stopped there, 28 lines short.

## Fourth pass: adapters and dead branches

The aim was 600 lines, by deletion alone. **It removed 232 lines, 90 statements and 1,219 tokens, and no timer, pacer, detector or retry layer.** Fixes added 25 lines meanwhile.

| Commit | Removed | What does its job | Lines | Price |
|---|---|---|---|---|
| 4887eeb | `decision.Explanation`, whose steps `diagnosis` took apart and built again | `diagnosis` asks `Check` itself | -64 | `diagnosis`, which is not counted, grew by 18 |
| a09f5c8 | A second wait for an HTTPS lookup's index, a copy of the credentials, and the gateway's merge of duplicate routers into their statuses | The API's own wait, and the router's state | -26 | A duplicate is named for its whole minute, even if the original disconnects |
| 42263c9 | The adapter between a router and its hosted services | Calls of the egress and the pool | -36 | |
| befc136 | Errors of key generation, through four layers | `crypto/rand` cannot fail | -26 | |
| 8ae0c5e | Aliases, accessors, a copy of `Welcome`, and repeated conversions of IDs and varints | | -32 | |
| d3c96dc, d3149d7 | A client's offer of v0.2.0's protocols, made only to refuse such a server by name | A TLS alert. Servers still log both versions. | -29 | A client of a v0.2.0 server reports only `no application protocol` |
| f6e7dfa, f81e9b0, e7b4b15 | The digest of a relayed directory, which no device of v0.3.0 or later sends; two wrappers; a check for a repeated token | | -19 | |

| Search | Result |
|---|---|
| `deadcode` from `cmd/holdfast` | Only functions of the SDK's public API |
| Fields and functions that the product never reads, by `go/types` | One dead alias. The rest are map keys, or what the simulator and tests observe. |
| `dupl` at 35 tokens, and `unparam` | No duplicate over five lines, and one unused parameter |
| Blocks that no test of the packages, the controller or the seeded simulation covers | Almost all are limits, checks of remote input and documented features |

| Kept | Lines, estimated | Why |
|---|---|---|
| The methods of `sdk.Conn` that only forward | 55 | They are the public API's documentation, and keep internal types out of it |
| The ingress's observer, the gateway's `Executor`, a socket's `TryWrite`, and the network of hosted targets | 90 | The simulator and its checkers need them to run the product's own code |
| `ListenerSigner`, `circuit.Judge`, `StreamLimit` and `LinkKeyLifetime` | 20 | Tests of limits and of selection need them |
| An ingress's acknowledgment of a listener's `Closed` | 4 | No listener asks for one, but the protocol specifies it |
