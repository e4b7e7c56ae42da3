# Checking the promises from outside

**Problem.** Every other checker was written alongside the code that it checks. `test/promises` was written from the promises and
the manual, and uses only the binary, the SDK and the API. `docs/guarantees.md` is its list of promises.

## Design

- Each write creates a unique identity and sets two services to its ID. The identities show at the end which writes exist. The reported
  indexes give the log's order, so every read has exactly one correct value, and no linearizability search is needed.
- Thirteen kinds of fault episode are drawn from a seed. The hardest commits writes on three controllers, kills them, and starts one with an
  old disk beside the two that lack those writes.
- There are 21 checks. Each fails on at least one mutated history, and reports `not_run` on an empty one.
- Two defects planted in a copy of the product were both caught. A doubled login limit failed P4 (seed 3). Ignoring disk witnesses failed P1
  and P2 (seed 34). Seeds 2 and 3 missed the second, because they drew an empty disk: one short seed is not enough.

## Runs

The machine had 32 cores and a load average of 60 to 230. Even seeds use the default limits, which no run outlasts.

| Seeds | Code | Faults | Writes | Reads | Dials | Streams | Recoveries | Violations |
|---|---|---|---|---|---|---|---|---|
| 1, 2 | before the fix | 44 | 3,348 | 14,704 | 5,009 | 96 | 2 | none |
| 11 to 18 | before the fix | 951 | 57,803 | 219,739 | 82,565 | 1,106 | 30 | 22 false EOFs |
| 23, 24, 25, 27 | before the fix | 521 | 33,745 | 120,159 | 53,136 | 938 | 11 | 61 false EOFs, 18 timing |
| 21 to 28 | before the fix | 644 | 42,842 | 115,432 | 94,606 | 1,872 | 11 | 67 false EOFs, 3 timing |
| 31 to 36 | with the fix | 466 | 33,130 | 92,206 | 61,272 | 1,157 | 12 | none |
| 21 to 28 | be22949 | 584 | 37,501 | 99,228 | 86,232 | 1,802 | 10 | none |

Conditions evaluated in the last row: P1 125,337; P2 184,948; P3 44; P4 9,407; lease table 2,291; P5 102,893; F2 125; F3 15; policy 121,498;
revocation 6,955; early data 86,232; streams 79,806; recovery 46; convergence 685. The default seed took 52 s under `-race`, and 64 s on two
pinned cores of the overloaded machine.

## Findings

**A killed relay made a truncated stream look complete.** After SIGKILL of `holdfast host`, `holdfast proxy` or a hosting router, the kernel
closed its sockets with FIN. In seed 18 a server read EOF after 415,000 of 1,760,000 bytes. Since 3b370ad the sockets have `SO_LINGER` 0
until their output is complete.

**The timing violations were CPU starvation, and the test was wrong to count it.** Seed 23 got `NOT_READY` 3.3 s after a restart, and the
test process itself had no CPU for 5.1 of those 6 s. Three other timeouts coincided across clusters, with 89 to 94% of the time lost. Latency
bounds already excluded such delays. Timeouts and the restart allowance now do too, with the same values.

In the third row, seeds 21, 22, 26 and 28 aborted: the launching shell exited, and the kernel sent SIGHUP to paused nodes. Use `setsid` for background runs.

Not violations: a stream whose host has restarted waits about 15 s for its reset. `DialEarly` reports `ErrOutcomeUnknown` for most dials that time out.

**Not covered:** partitions, lost unsynced writes, clock steps, adding or removing members, `unblock`, `close_on_session_expiry`, revocation at
the egress only, F1 at scale, and which commands a router obeys.

## Tests that changed after a failure

The verdicts are model-labelled, by a model that had not written the changes.

| Change | Verdict |
|---|---|
| 685d1c5: an oversized request expects 400 | Stricter, since it also asserts the error code. A chunked body still got 429, which tells clients to retry. That was reported and has been fixed. |
| The drain test stopped requiring that open circuits move | Weaker. The assertion is back, and now also requires the same circuit ID. |
| 6010998: simulated devices repeat after `OUTCOME_UNKNOWN` | Acceptable: the deadline is the same and the latency includes the repeat. But it changed the workload, and repeats are not counted. "No failed connect" holds only for idempotent requests: 238 of 6,021 needed a repeat. |
| da43c4c: canaries stay in their region | Acceptable. A canary in another region never exercised the restarted router. |
| da43c4c: the demo has about half the load | A lighter workload. Acceptable for a demo, but no evidence that the old load passes on two cores. |
| da43c4c: `region-loss` does not require F2 | Weaker, with no recorded reason. F2 violations still fail the run, and five other scenarios require F2. Whether takeover completes when routers die with the owners is no longer required anywhere that I found. A later run gave the reason: every circuit that east's controllers own enters at an east router and ends with it, so there is nothing to take over and F2 reports `not_run`. |
| The consensus simulation restores a sole voter's disk only if a router is a witness | Acceptable: no witness is reachable, which is a stated limit. The condition tests the Raft ID's generation, so it seems to exclude later copies from that member too. Runs in which routers keep counters still cover those. |
| The same simulation keeps five voters when only wall clocks know the time | A real exception to "a step on one node is harmless", not a test error. It is now listed in the guarantees. |
| be22949: timeouts and the restart allowance exclude periods in which the test process got no CPU | Weaker as written: the excluded time had no bound and was not reported, so nodes that spin would have extended their own deadlines. The values are unchanged, and lease limits and token lifetimes still use real time. The test now logs the excluded time, and fails a run that excludes more than half. Under `-race` on two shared cores it excluded 12 of 55 s. A single deadline can still stretch. |
| 5134df0: Porcupine gets only the first read to end and the last to start, for each value | As strict. Any other read ends no earlier than the first and starts no later than the second, so it meets the one interval in which the value is current. Verdicts with and without the reduction were equal on 20,000 random histories, 7,662 of them illegal. |
| 2699bd6: the control connection is throttled instead of blocked, under 70 MiB instead of 47 | As strict within noise. With the send queue check removed from `selectTarget`, the old test failed 10 of 10 runs and the new one 9 of 10. In two earlier runs each failed once: the congestion check hides the defect when the sender is slow. |
| 2699bd6: the shutdown test writes one byte more than the window | Stricter, since the write must now succeed. It failed 5 of 5 runs when `Shutdown` ignored a reset, and 5 of 5 when it did not wait. |
| 2699bd6: random pings no longer ask for a keepalive of 1 to 3 ms | The old test was wrong: the router may close such a connection. The random sequence is otherwise the same. Those three values reach only one comparison in the router's sweep. |
| 2699bd6: `make test` runs two packages at once | No limit or workload changed, but the tests meet less incidental load. `-count 1` is stricter than cached results. |

The new bound then failed `make test` on two cores: beside `test/e2e`, the run excluded 47 of 85 s, and no other check failed. The bound stayed.
`make test` now runs this package alone, where three runs excluded 23 to 28%. Plain `go test` of both packages at once excluded 35%.
The model that reviewed be22949 wrote the bound and this change.
