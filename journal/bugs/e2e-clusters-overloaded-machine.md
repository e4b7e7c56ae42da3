# End-to-end tests overloaded their machine

Found by a model that repeated the test suite on a busy machine.

With 20 tests at once on 20 shared cores, at a load average near 500, 16 tests of `test/e2e` failed in one run.
Twelve lost quorum during their setup, before any fault. Most tests start 11 nodes, and `go test` runs one test for each core.

`TestMain` now defaults `-parallel` to a quarter of the cores, and at least 2. No test's limits, steps or retries changed.
The cost is a longer run of the package on a large machine.
