# Tests on a machine that stalls

**Problem.** CI failed once because a test's process stood still for about 700 ms ([the bug](bugs/paused-client-asked-no-second-controller.md)). Other tests might depend on the scheduler in the same way.

**Method.** The race detector's test executables ran 8 to 10 at a time on 4 shared cores, where CI gives each test of a cluster 4 cores. Each test's process, and in the tests of clusters its descendants too, was stopped with `SIGSTOP` at random times.

| Tests | Pauses | Runs | Failures |
|---|---|---|---|
| The 42 unit packages that use real time or sockets | 200 to 700 ms, every 1.5 s on average | 3 of each | 0 |
| `sdk`, `internal/router`, `internal/controller` | 100 to 300 ms every 4 s; 500 to 900 ms every 3 s | 504 | 0 |
| `test/e2e`, `test/promises` without `TestPromises`, `internal/sim/bench` | 100 to 300 ms every 4 s; for all but a few, 500 to 900 ms every 6 s | 440, skips included | 0 |
| `internal/sim/command` | 100 to 300 ms every 4 s | 5 | 2 |

**Changes.**

| Test | Fault | Now |
|---|---|---|
| `TestWorkersAgreeWithoutCoordination` | Its start time left 15 s to set up 14 processes. That is no limit of the product, and the package's other tests allow 2 minutes. | One minute |
| `TestRun`, and the test above | They are meant to hold on any machine, but P2 includes the refusal within 1 s. One took 1,067 ms while the generator lagged by up to 230 ms. | A run in which only that rule fails is inconclusive if, during each late read, the generator lagged by at least 100 ms and by about the excess. One of three runs must pass P2 in full. |
| `TestMinorityServesAndRefusesWrites` | It passed 12 runs with pauses of up to 400 ms, but a longer stall during any of its 18 refusals would fail it. | The time for which the probe stalled during the command does not count, as in `TestPromises`. |
| `TestSurvivorThatMissedARevocationIssuesSessions` | It took a peer's index as proof of a new status, but an `Applied` message raises that too. In 2 of 200 runs the survivor stopped before the requester had its next keys. | It restarts the survivor, and waits for what only a status reports. 400 runs passed. |
| `TestProxyServesOnlyNeighborsAndReachesOnlyMembers` | Its router could have a beacon before its list of neighbors. 3 of 320 runs failed. | It first waits until the router admits its neighbor. 320 runs passed. |
| Every user of `testcluster.RetryTransient` | A login that sat in its queue through a pause got `OVERLOADED`, as it should, and failed the test's set-up. | That code is repeated like the others of a busy machine. |

Repeating only the newest tests, 6 to 36 times each, found the fault of the revocation test and [a race in the product](bugs/udp-port-claim-overwrote-merged-lease.md). One pass over all tests had shown neither.

At first any stall of 100 ms let these tests measure a late refusal again. Two testers (models) found that weaker, since a short stall excused any lateness. A stall now excuses only about its own length.

## Tests that v0.5.0 removed

| Test | Its behavior is covered by |
|---|---|
| `TestExportIsInvalidUntilItIsComplete` | `TestTruncatedExportIsRefused` and `TestPruneRefusesEveryPrefixOfExport`, for every prefix and not only whole pages. `TestEditedExportIsAccepted` parses the complete export. |
| `TestFindCaseVariantReturnsOnlyOtherHosts` | Its function is gone, because a name that DNS would change is no host. `TestFindHostOmitsNamesThatDNSChanges` and `TestNameReachesNoOtherIdentity` check that. |
| `TestOwnLatenessCausesNoProbe` | `TestLateHostSendsNoProbeWithinGrace` is the same test for a host. A late client now probes on purpose: `TestLateClientProbesOnlyFewStreamsWithinGrace` fixes how much, and `TestLateClientLeavesDeadRouteWithinGrace` shows why. |
| `TestSearchPagesThroughAllMatchesShortestFirst` | `TestSearchPagesThroughAllMatchesInNameOrder`, the same test with the new order, and `TestSearchPutsExactNameFirstAndFiltersByFlag`. |
