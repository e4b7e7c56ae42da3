# The race detector paused every cluster of a test package

**Found by** CI. `TestBackupWithoutQuorumRestores` failed once: a linearizable read got `UNAVAILABLE`, "no response", from a controller that had just started.

**Wrong guesses.** The restored controller needs 1.2 to 1.5 s to elect itself, but refuses each read in time meanwhile (470 to 700 ms). The exchange of blocks does not hold reads or probes.
Stopping the process twelve times for 60 ms did not repeat the failure in 8 runs, and nothing else has. So the cause below is the likely one, not a proven one.

**Cause.** A goroutine that slept 5 ms at a time saw the whole test process stand still for 306, 608, 949, 331, 480 and 644 ms in one run of `internal/controller`.
`strace` matched such gaps to one `mmap` each, by which the race detector clears its shadow memory while every thread waits. It does so after a number of synchronizing operations, for a time that grows with the heap: 1.3 GB with 32 clusters.
The client's answer was true, since its controller was silent. `sdk` stood still for 211 and 280 ms. No other package on real time did for over 60 ms.

**Fix.** `test/isolate` gives each test of the packages that use `internal/testcluster` its own process. No test changed. The longest gap was then 241 ms, on a machine at a load of 240.
`-parallel 8` was tried first, and left gaps of up to 604 ms.
