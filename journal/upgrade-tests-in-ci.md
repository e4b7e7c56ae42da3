# The tests of upgrade and conversion in CI

**Problem.** They skipped unless somebody supplied earlier executables, and CI supplied none.

**Decision.** `make test-upgrade` builds v0.4.0, v0.4.1 and a development build of v0.5.0 from the git history. Without that history it says so and succeeds.
Each order of an upgrade is a top-level test, so that `test/isolate` runs them side by side.

| Tests | Runs on two cores | In CI |
|---|---|---|
| Conversion, lists during an upgrade, and the refusals beside v0.4.1: 7 runs in a round, each under 20 s alone | 4 rounds, no failure | Yes |
| Upgrade under load: 3 orders from 2 releases, about 320 s of CPU each | One of each, mostly two at a time. 5 passed. One write got `NO_QUORUM` while three compilations shared those cores. | No |

The second group was not shown to be reliable, and repeating its refused writes would have eased it. It belongs in CI once it has passed several times on a machine of CI's size.

Five later runs passed on four shared cores, in 260 to 293 s each: three at once from v0.5.0, and two from v0.4.1 beside a compiler and other tests. The `NO_QUORUM` did not recur, so its cause is unconfirmed.
A leader that stands still for over 800 ms [would explain it](bugs/short-pause-refused-requests.md). CI's machine has stalled for about 700 ms, and these tests allow no refusal.
One failure in eleven runs is too many for six runs in every CI, so they stay out. Run `make test-upgrade` before a release.

## Earlier edits of tests, checked by a model that had not made them

| Edit | Finding |
|---|---|
| `TestWritesForEachConnect`, from 5.5 to 8.5 writes | Right. A close no longer waits to share a write, and costs 3 more on 4 hops. It measures 8.07. |
| `receiveRequest` skips other datagrams | Right. Every request is still awaited and its port checked. |
| `TestSimulation` of the endpoint lets renewal secrets remain | Right. It requires that nothing else remains, and that they end with their lifetime. |
| A higher cost for each frame in `move_test.go` | Right, and the heavier load. With the earlier costs the router is no longer saturated, which both tests require first. |
| `checkLeaks` waited 90 s in addressable worlds | Needless. With 60 s, 360 seeds pass, so that is restored. |
| `mayHaveUnknownBlock` | It stays. The usual 60 seeds of `TestPartialKnowledge` pass without it, but routers that have no proof of an unblock must enforce the block, and it excuses that case too. |

Two tests skipped when a stall could have spoiled their scenario. They now repeat it, and fail if all three attempts are inconclusive.
