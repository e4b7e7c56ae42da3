# The size of the connect path

## Problem

The connect path is the non-test code of devices, routers, their transport and runtime, and the controller's gateway. It was to end the work on failover,
missing knowledge and overload smaller than it began. The guess was that the new mechanisms had made many old ones redundant.

**The guess was wrong, and the aim is missed.** About 300 lines could go, of the 3,700 that were added.

| | 010fca9, before that work | Before these removals | After them, with about 380 lines that others added meanwhile |
|---|---|---|---|
| Lines | 31,560 | 34,854 | 34,944 |
| Named durations (aim: 130) | 167 | 181 | 189 |

## Method

On d8ac09d, 40 mechanisms were switched off one at a time, and the directed tests of `internal/sim/dataplane` and the package's own tests ran on each.
A mechanism was removed only if no behavioural test failed and something else does its job. `deadcode` found the unreachable functions.

## Removed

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

## Removals that failed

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

## Mechanisms that no test needs

None of those tests failed without the following. They stay because nothing else does their job, so each lacks a test.

- The ingress's retry at `linksSettleAt`, and `isLate`. Both came from a full-scale run (3d86840).
- `hasDetour`, `isImprovedBy`, `missingAt`, the list of withdrawn listeners, and the doubling of a listener's margin.
- The count that refreshes a device's offer, and `repeatAudit`.
- The link's restart after a slow sample, and the router's repetition of a refusal.

## What is left

No large duplicate remains. Another 3,000 lines can go only with behaviour that a test or a promise requires, or with the support of v0.3.0 peers.
