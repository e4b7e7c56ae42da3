# Two test targets, and one queue for the slow tests

**Problem.** `make test` ran everything with the race detector, two packages at a time, and `.ci/run` took 20 to 24 minutes on 32 cores. Most of the processors were idle.

I expected to have to shorten tests. Timing each one showed otherwise: the 320 tests of clusters sum to about 25 minutes of wall time and mostly wait for timers, and none takes over 40 s.
The time went to running packages one after another, and to the data plane's simulation, whose 288 tests ran in sequence on one core for 131 s.

| Change | Effect, on a machine that had other load |
|---|---|
| `test/isolate` builds several packages and runs all their tests from one queue, a process each | The tests of clusters took 3 min 23 s with the race detector, ten at a time, compilation included |
| The data plane's simulation uses the same queue | Bounded by its longest test, 33 s |
| `make test` drops the race detector and the clusters | No C compiler. `make test-all` runs every unit test again with it. |

`go test -exec` was the former way to isolate tests. It gives each package a limit of its own, so either the packages run in sequence or the machine is overloaded.
The queue runs one test for each four processors, as the end-to-end tests did before: with more, controllers miss heartbeats with no injected fault.
A test counts as passed only if its process prints that result, so one that exits early fails.
