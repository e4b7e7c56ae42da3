# v0.5.1: the second set of fixes

This follows [the first](v0.5.1-first-fixes.md), whose submission CI refused for one test. That test had found a bug of the product: a paused client asked no second controller. See [tests under stalls](tests-under-stalls.md).

## State

| Area | Result |
|---|---|
| The collapse | The region's fire at 0.3 fails no connect, and still fails P5 in 3 runs of 3. The data center's at 0.2 passes 3 of 3. [The figures](repair-budget.md#the-second-attempt). |
| Full size | Two runs of the data center's fire, and neither passed. [The figures, and where the time went](fires-at-full-size.md). |
| Scripts that show earlier bugs | 363 of 364 pass, at 169b0dc7. In the other, an upgrade from v0.4.1 denies permitted clients. |
| Testers (all models) | Three tried the first set, and made 24 finds. Three more tried the new fixes, and made 23, of which about 15 were regressions. |
| Open bugs | 146 in the [known issues](../docs/known-issues.md), of which 112 have no test. |

## Fixes that were undone

| Fix | Why |
|---|---|
| Routers trust the short lists of a controller of v0.4.1 | A removed attribute or terminator came back. That release sends the same status for an edit that also removes a port, so a wrong denial stays in place of a leak. |
| A joining controller can be a sole voter's second disk | An old copy of the voter could lose a write. |
| Stating a key before revision 4 is refused | It also refused the repeat of a valid manifest. |

## Not done

- The goodput targets at 2 and 10 times a node's capacity, and the fallback of 12,000 devices, were not measured. The three workloads of one router are not yet among the project's benchmarks.
- `unattended-fire.yaml` passed every check at 0.003 on shared cores, and was void for a lag of 14.6 ms.
- `TestUncoveredNamesResolveThroughFaultsOfEitherProcess` passed 57 of 60 runs while nine more clusters shared its two cores. Its three failures were timeouts. It was not repeated.
- No tester has seen the fixes of the last 23 finds, nor the pacing of the audit on its own. Several [changed tests](changed-tests-v0.5.1.md) have no checker.
- No fire has run on the final commit. The last ran at ccd972fa.
- A write still waits up to 15 s for a stalled disk.
