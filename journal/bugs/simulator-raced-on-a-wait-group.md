# The simulator's device process had a data race

**Found by** `make test` on 2 cores: `TestWorkersAgreeWithoutCoordination` failed once, with a child's exit status 66. The child's log was gone with the test's directory.

**Wrong guess.** The client's new queue of dials. 53 runs on two cores each showed nothing. Two copies of the test on the same two cores, with `GORACE=log_path=…`, showed it twice within two minutes.

**Cause.** An episode that arrived during set-up added to a `sync.WaitGroup` at zero, and nothing ordered that before the `Wait` of the traffic. The product was not involved.

**Fix.** The devices and the admin count their goroutines under a mutex. It costs nothing.

**Test.** `TestWaitCoversOperationThatAnotherGoroutineStarted`, which the race detector fails with a `sync.WaitGroup`.
