# The state of v0.5.1's fixes

v0.5.1 adds no feature. Models wrote the fixes, and other models that had not written them tested them on real processes. Each bug has a file in [bugs/](bugs).
This file describes 7deaeec9. Many of the bugs that it calls open were fixed later, and those that remain are in the [known issues](../docs/known-issues.md).

## Reproductions

The reviewers' 364 scripts ran on the whole tree twice.

| Tree | Failing |
|---|---|
| v0.5.0 (8a3d2f00) | 87, of which 3 were errors of the harness under load |
| 57dd3bf5 | 4 |

| Script | Why it fails |
|---|---|
| `upgrade_denies_permitted_clients` | Open bug, with an expected-failure test |
| `client_leaves_router_that_knows_named_host` | Open bug, with an expected-failure test |
| `old_disk_refuses_new_peers` | The harness's fixed port lies in one of the 300 blocks that `dev` draws. It failed in 1 of 94 runs, and fails for v0.5.0 too if that block is forced. |
| `java_idle_reads_stop_virtual_threads` | It needs Java 21, and passes with it |

The script for a recovery beside a busy majority has a copy that allows for the recovery's longer wait. A checker read that copy, and did not run it.
The later fixes of the tunnel, the proxy and the bindings ran their own groups of scripts again, not all 364.
The two DNS tests that failed now and then passed 60 of 60 runs under load. That was before the fixes of the testers' finds in the tunnel.

## The collapse

It is reduced, and not gone. [repair-budget](repair-budget.md) and [router-input-order](router-input-order.md) have the designs, the figures and the leads.

| Check | Result |
|---|---|
| Region fire at 0.3 | Fails P5 in two of two runs: 48 and 1,101 stalls, 0 and 1,293 failed connects. 817368fd had about 10,000 of each, on a busier host. Neither run had the bound on a reader's frames. |
| Data-center fire at 0.2 | Passed, one run |
| A burst at an ingress | Passed in three runs at 8b467f66 and later |
| A flood of datagrams | Passed, one run, after the bound on a reader's frames |
| A transit router's death under load | No result: two runs met a timeout of 100 s that was set too short |
| Full size | Not run |

Not attempted: a link that takes a lasting delay for its own queue, slow nodes that are not left, the time to leave a dead relay, and these workloads as benchmarks of the project.

## What the testers found in the fixes

Almost every group's first fix caused a regression, and only a tester on real processes saw it.

| Part | Worst find | State |
|---|---|---|
| The store | An upgrade from 817368fd replayed its log by newer rules, and lost writes | Fixed by revision 4. A second tester found no loss, but a large `import` without quorum is refused after 4.3 s. |
| Bindings | Python reset streams that were finished | Fixed in two passes. No tester has seen the second, and narrower cases remain. |
| The HTTP proxy | An upgrade with a body deadlocked | Fixed. A restart of the host now resets an idle client that has sent a body. |
| The tunnel | A saved ruleset named a bridge, and so failed at boot | Seven of ten finds are fixed. No tester has seen those fixes. |
| Consensus | A sole voter whose standbys are all down admits no new member | Open. Five other finds are fixed, one by undoing a fix. No tester has seen that commit. |
| Late answers | A client that acknowledges pushes left a silent ingress after 12 s | Fixed. After a late answer it still takes over 1 s. |

## Tests

[changed-tests-v0.5.1](changed-tests-v0.5.1.md) lists each changed test and its checker. Three are weaker because a voter is now demoted later, and one has a weaker wait.

- CI builds three earlier releases, and runs the conversion and the short upgrades. It omits the three upgrades under load: one of six trial runs got `NO_QUORUM` beside a compiler on the same two cores, and nobody has confirmed that cause.
- Many open bugs have no expected-failure test. The known issues mark them with †.
- With `-trimpath`, Go's cache shares cgo's output between checkouts, and that output names the first checkout's path. The linter failed once that checkout was deleted, so it runs without the flag.
