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

## Second check

A second model, which had written none of the product, compared the promises with the tests. These had no check from outside:

| Promise | New check | Measured | Planted defect that fails it |
|---|---|---|---|
| Revocation within 10 s behind a stale owner | The owner is partitioned, and only one informed controller survives | 5.3 to 5.5 s | `maxIndexLag` of 500 s |
| Revocation within 5 minutes at the egress | The same, with `-long`; only the egress reaches the majority | 58 s, in one run. The egress asks every 2 minutes. | not tried |
| Service, bind, dial and router policy changes revoke within 2 s | Five changes, after dials have filled the caches | 20 to 23 ms, which is one polling period | A cache version that ignores policies |
| `close_on_session_expiry` | A flagged and a plain stream, with 10 s sessions and no controller | 2.8 and 8.9 s; the plain one survives | Sessions never expire |
| A host writes first on idle streams after a transit failure | 300 streams; a kill, then a pause with no controller | 0.15 to 1.3 s | Deferred repairs never start |
| P1 to P4 in partitions, and under bursts of writes | `-partitions` and `-writers 48` | below | not tried |

Without those two flags, each seed keeps its fault schedule and workload. Steal is from `/proc/stat`, over the whole run.

| Seeds | Code | Flags | Faults | Writes | Reads | Dials | Streams | Recoveries | Steal | Failed seeds |
|---|---|---|---|---|---|---|---|---|---|---|
| 201 to 206 | 3a21b2c | `-partitions` | 412 | 53,076 | 141,130 | 47,774 | 950 | 8 | 7.48% | none |
| 211 to 214 | f90c137 | both | 206 | 784,913 | 94,598 | 31,898 | 604 | 5 | 3.40% | 212, `NO_QUORUM` |
| 301 to 308 | ac0d301 | | 1,023 | 67,570 | 226,984 | 84,194 | 1,541 | 25 | 1.65% | none |
| 311 to 318 | ac0d301 | | 1,077 | 63,330 | 223,857 | 85,524 | 1,481 | 21 | 1.14% | none |
| 321 to 328 | 9253b10 | | 1,082 | 65,923 | 232,274 | 84,311 | 1,504 | 33 | 0.67% | none |
| 331 to 338 | 9253b10 | | 990 | 68,360 | 235,542 | 86,196 | 1,555 | 26 | 1.13% | none |
| 211 to 214 | 9253b10 | both | 206 | 754,129 | 90,853 | 30,330 | 586 | 5 | 0.26% | none |

**A device that had just enrolled was refused for good.** In a diagnostic run of seed 212 with `-writers 48`, the first login got `UNAUTHENTICATED`, and
the next, 100 ms later, succeeded. One follower had then applied index 117 and the others 344 to 370. A router retries a denial only at a
controller that has reported a higher index, and a report can be 500 ms old. Since 9253b10 the SDK retries a refusal from below the
index in the identity's state file. Waiting for new reports in the router would also cover new policies, but would delay every denial by up to 500 ms.
So a dial can still be denied just after the write that permits it, and the guarantees now say so.

**A healthy cluster answered `NO_QUORUM`, and the cause is not known.** In the second row, a revocation in seed 212 was refused at 7.6 s. It did not apply,
so the other violations of that seed follow from it. The leader answered nothing for 563 ms, not even local reads, which use neither the disk nor Raft.
Controllers of two clusters had such stalls from 5.5 to 9 s, with the machine 70% busy. I suspected huge pages: on this VM the slowest fault in 34 MiB of new memory takes
8.6 ms instead of 0.7 ms (medians of 60). But with three clusters each, run side by side, 10 local reads exceeded 200 ms with huge pages and 8 without, and none reached 400 ms.

Two errors were the harness's own. Its relay first read `/proc/net/tcp` for each connection, and on starved cores a cluster then had no quorum for 60 s.
Beside two spinning processes that version failed and the one with `sock_diag` passed. And the first run of seeds 211 to 214 was void: handshakes to paused controllers
used up 20,000 file descriptors, so connections to one controller are now limited to 256.

**Not covered:** cut links between routers, one-way partitions, lost unsynced writes, clock steps, adding or removing members, `unblock`, F1 at scale,
and which commands a router obeys. `test/e2e`, the scenarios and the simulations have tests for most of those.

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

The second model reviewed those two changes, and one more:

| Change | Verdict |
|---|---|
| e7ccd48: the bound on excluded time | Stricter: it adds a check and changes no other. It bounds the sum over a run, so one deadline can still stretch. Seeds 301 to 308 excluded at most 0.11 s each. |
| f45f4b8: `make test` runs this package alone | As strict in assertions, limits, seed and workload, and less excluded time leaves deadlines closer to real time. It does remove incidental load in response to a failure, but that failure voided the run and showed no violation. |
| 75fe9b3: the ownership simulation delays background frames at random | No assertion or limit changed. The model is harsher than a link, since later frames overtake a delayed one. It omits the 5 ms delay of an acknowledgment and the 500 ms delay of a release. 5,000 seeds pass with no delay, the random one and the maximum. |

For 75fe9b3, five planted defects were each caught with and without the delay. The two rarest failed 23 and 88 of 25,000 seeds without it, and 20 and 75 with it,
which is equal within noise. But the new draws change every seed's run: those two now first fail at seeds 1,054 and 409 instead of 172 and 187, so the default 300 seeds miss them.
They are a backup path that is never watched, and an egress that never asks on a circuit's own path.

## Third check: the ticket cache, encryption and roles

A third model, which had written none of the product, checked the rewritten data plane. Random faults had missed every earlier bug,
so it read the routers, the device, the endpoint and the access decisions first, and wrote a failing test for each suspicion before any fix.

### Faults found

| Fault | Found by | Fix |
|---|---|---|
| After one transit router died, a second failure with no controller left 300 of 300 host-first bytes undelivered. The ingress had a working route, but a host learned routes only from an audit or a controller. | The existing directed test | The ingress tells each listener with circuits when it replaces a route. The last byte now arrives after 67 ms. |
| A stale ingress could open a revoked access at an informed egress, once for each listener and minute, for up to 20 minutes. The egress checks a new access 400 ms after it passes the open. | Reading. The simulation's checker excused a new access for 3 s. | The egress remembers the index of recent revocations, and holds an open that claims an older one. |
| When a pending block committed, the router dropped it before it had checked its cache again. The blocked client opened 2 to 4 circuits in each of 10 runs. | Reading | The end of a block voids the cached session, and the host's entries in tickets. |
| An egress kept a lifted block's denial, with the greatest index. With no controller it refused the identity for up to 21 minutes. | Reading | The end of a block gives the denial a real index, and checks it. |
| Routers give staff 10 s to log in after an outage, but a background login backed off to 32 s. Idle staff streams were reset by the recovery. | Reading the two constants side by side | A staff login backs off to 5 s. |
| A circuit escaped `close_on_session_expiry` if its dial was answered just after the expiry, or before the router's first beacon. | Reading | The timer runs whenever the client has a circuit, and waits for cluster time. |
| A compromised ingress that claimed an ever greater index postponed the egress's denial for good: 40 of 40 later frames passed. | Reading | A claim that was doubted once gets no more time, and a standing denial holds while a controller is current. |
| A dial that timed out during the login after a token's expiry matched `ErrUnauthenticated`, which callers treat as final. | Seed 123 | A denial that did not end the call is reported as `ErrUnavailable`. |
| A stream was reset as "offline for 15s" although its host had returned. The backoff had grown while no controller answered, so the device never asked again. | Seed 133, and the new staff stream, whose client makes no other dial | An absence starts a new backoff, ends when no controller confirms it, and is checked once more before the reset. |
| A person with a pending block enrolled a new device in the moment between the return of quorum and the commit. A blocked admin's token worked then too. | Seed 123, repeated | An enrollment is also tried against the state with the pending blocks applied. |
| A stalled log stopped every stream of a router at its next log line, because routers log under their lock. | Freezing the cluster's file system for 3 s at a time: 18 streams stalled | Commands that serve traffic queue their log. Three stalls remained, probably because the test's hosts write to the same disk and routers were restarted on it. |
| The simulator hid a reset that preceded the first byte, because its offsets are negative and the due time started at 0. `region-loss` failed F3 in 3 of 5 runs. | Printing the stuck handshakes, after wrong guesses about routes and ranks | The due time starts at the connection's creation. |

Holding every first open until a controller answers would also close the second fault, but puts a controller back on the path of a connect.
The history costs two maps of at most 2,048 entries. When one is dropped its greatest index applies to every access, which can cost one check but never a wrong answer.

Wrong guesses: the first test of the third fault passed, because a router offers a block again only when a controller's index has changed, so it needs other writes.
The first test of the fourth passed too, until the block was made without quorum. A selector with both names and attributes would have escaped the list of revocations,
but validation refuses one. A controller that resumes from a short pause counts as current for a moment, which stays inside the 10 s bound.

### New checks

Each run now has UDP flows through the SDK and through `proxy` and `host`, a helpdesk, a viewer, staff, and one edge router with no ticket cache.
Three new episodes destroy every holder of a pending block, let a removed admin block at a stale controller, and revoke staff.
The revocation check is stricter. It used to excuse any dial while an uninformed controller ran. It now excuses none after a pending block, and none later than 10 s.
It also counts early data that reaches a host. The bound at the egress fell from 5 minutes to 10 s, and that test no longer needs a flag: it measured 21 and 43 ms.

The new SDK cannot talk to v0.2.0's routers, so the defects were planted in a copy of the new code.

| Planted defect | Check that failed |
|---|---|
| Routers ignore pending blocks | pending blocks, revocation |
| A viewer may take a backup | roles |
| A staff login needs no ID token | staff |
| Staff circuits outlive their session | revocation: reset after 34 s, with a bound of 12 s |
| A pending block commits without its actor | removed admins |
| An endpoint drops every fourth datagram | datagrams |
| The cipher copies its input | `TestRoutersHoldNoPayload`, which reads `/proc/PID/mem` of every router. Its control is a second marker, which the router that hosts that service must hold. |

**Controllers froze for up to 3 s after a recovery.** In seed 111 the only running controller answered nothing for 2.9 s, not even local reads, so three requests missed P1's 1 s.
The first guess was the busy machine, and the second the disk, but local reads went on with the file system frozen. That experiment found the stalled log instead.
All such stalls came late in a run, after a recovery, and `GODEBUG=gctrace=1` then showed a live heap of 1.8 GB and collections of up to 6 s. The presence table was a slice
indexed by identity ID, and each recovery skips 2²⁴ IDs. It is now a map.

### Runs

Each seed ran for 2 to 4 minutes on a shared machine, at a load average of 20 to 85.

| Seeds | Flags | Failed |
|---|---|---|
| 101, 102 | `-partitions` | none |
| 111, 112 | `-uncached none` | 111: the frozen controller |
| 121 to 124 | `-uncached edge` | 123: the denial at a timeout, and when repeated the enrollment |
| 131 to 134 | `-partitions` | 133: the absent host. It passed with the fix. |
| 141, 142, 201, 202 | | none |
| 111 again, 211, 212, on 3eac55d | `-uncached none`, `-partitions`, `-uncached edge` | none. In seed 111 the greatest heap was 253 MB after four recoveries. |
| 123 again, with both fixes | `-uncached edge` | none |

One run of seed 1 on ae50611, at a load average of 126, stalled two streams for up to 7 s with no fault active. It was not reproduced, and its cause is not known.

### Tests that their authors changed

| Change | Verdict |
|---|---|
| `TestUnitsRestartAfterEveryExit` accepts a timer | Weaker: any unit could use a timer. Now only a oneshot unit can. |
| `TestStalledRequestsStarveNoOtherCaller` repeats shed requests | As strict. The assertions are the same and the load is greater. |
| `TestReplacingAStolenController` waits for the removal | As strict. `cluster remove` waits in the same way. |
| The consensus simulation counts an old disk as rejoined only once it reaches every peer | The old rule was wrong. With it, seed 2358 is the only failure in seeds 2000 to 3499: it demands logins from an old disk that a returning peer has rightly exposed. The exemption covers only disks that no router can expose. |
| The SDK's ported tests | As strict. `TestClientLeavesForbiddenRouter` waits for the cache, and `test/promises` bounds that at 2 s. Four removed tests have successors in `internal/device`, which fail when the unknown outcome or the stale denial is removed. |
| The router's ported tests | As strict, but the rewrite dropped the tests of the previous hop, of forwarding by edge routers, of a silent link, of forged passes and of a revocation's owner and epoch. They are back. |
| `TestLogRefusesThePendingBlockOfARemovedAdmin` removes the admin first | As strict. In the old order the block reached the majority while its actor was still an admin. |
| After the loss of a router's use, the host's end may take 30 s to reset | Right. The client's end keeps its 2 s, and the old test passed if either end was reset. |
| Linearizability without a search | Stricter: no timeout drops operations, and a test compares it with Porcupine. |
| P4 follows the ticket's issuer | Right, since the owner no longer authorizes an open. It does not see who confirmed the session. The rule that revoked access opens nothing after its limit covers that. |
| The 0.5% limit on ineligible connects is derived from the faults | Weaker: eight older scenarios lost it. They now set `keeps_endpoints`, and a test lists the four that may lift it. |
| A large reply fails only on a stall | As strict for every reply that was possible before. A larger one has no overall deadline. |
| `overloaded: true` | Only the new `overload` scenario uses it, and only stalls wholly inside the window are excused. The manual said more, and was corrected. |

## Fourth check: the event loop, idle streams, recovery and direct links

A fourth model, which had written none of the product, read the changes since 1faf3cd for ways to outlast a revocation, to lose or repeat a byte,
to reuse a nonce, and to hang or leak. It found none, and no run showed one.

### Faults found

| Fault | Found by | State |
|---|---|---|
| A stream that resumed across an outage took the outage for its round trip. The answer to a repeated open also acknowledged data, which reset the count of timeouts that guarded the sample. After 4 s without routes, the next lost segment took 8.5 s to repair. | Seed 3812 of the endpoint's simulation, where the host had forgotten a completed stream before its client asked again | Fixed in a84490d |
| A controller that has restarted, and that none of a host's routers reaches, issues a ticket with no listener. That replaces the ingress's working one, so dials get `NO_TERMINATOR` where with no controller they succeed. | Seed 950857 of the data plane's simulation | **Open** |

To repeat the second: connect once, crash every controller, cut the host's two routers off from them, restart them, and dial 15 s later. Without the restart the dial succeeds.
The ingress cannot just keep its ticket, because an empty one also announces a revoked bind or a closed listener. The ticket would have to say which routers its issuer has not heard since its start,
and the ingress keep their listeners until their passes expire or a revocation names them.

### New checks

| Check | Why the seeded runs miss it | Control |
|---|---|---|
| 192 streams of 64 clients alternate between bursts and idleness, beside bursts of 64 dials, while routers are killed and paused. Routers and hosts must then release their descriptors. | They have too few connections for a process to poll in ticks, and too few dials for pacing. | No defect was planted. It also passed 60 s of faults with every process under the race detector. |
| A recovery undoes a grant, and the survivors keep their routers' connections. | No episode uses a grant that is then lost. | It fails if `Changes.lost` is not sent. |
| One router of a cut-off site learns of a revocation, a block or the other's deletion, in the simulation. | Direct links are rare: 135 attempts in 6,000 seeds. | Without a revocation, the stream must still carry data. |

The first versions of the last two could not fail. Revoking a circuit also outdates its session, so the dial needs a second identity that holds none.
And a direct link ends 5 s after a controller's return, before the 10 s that the test waited. So a site that has a controller but no transit router is served worse than one that has neither.

### Runs

Each seed ran for about 4 minutes, with `-duration 150s`. Seeds 1004, 1005, 1013, 1023 and 1041 had `-partitions`, 1014 `-uncached edge` and 1023 `-uncached none`.

| Seeds | Code | Cores for each | Excluded time | Faults | Writes | Dials | Recoveries | Failed |
|---|---|---|---|---|---|---|---|---|
| 1001 to 1005 | 775856d | 1.8 | 35 to 76 s | 512 | 76,775 | 110,017 | 14 | 1002 |
| 1011 to 1014 | a84490d | 3.3 | 1 to 5 s | 522 | 59,841 | 88,902 | 8 | none |
| 1021 to 1023 | just before fe8e07f | 3 | 11 to 42 s | 307 | 46,228 | 64,001 | 5 | 1021 |
| 1031 to 1033 | the same | 4.3 | 1 s | 503 | 41,781 | 63,164 | 10 | none |
| 1041, 1042; 1002 and 1021 again | fe8e07f | 3.8 | 1 to 2 s | 668 | 57,917 | 87,934 | 12 | none |

**Seeds 1002 and 1021 got `NOT_READY` after the 3 s that a restart is allowed.** On starved cores the controller took 1.2 and 2.3 s to listen, and then waited its 2 s for witnesses.
Replaying a log of 21 MB takes 0.5 s on a free core, as it did at 1faf3cd. The profile is flat: reading the log in one allocation gained about a tenth, and was not kept.
The allowance is unchanged, so a slow machine can fail in the same way. The two seeds were repeated only to test that explanation, and their passing fixes nothing.

The data plane's simulation ran 33,500 new seeds, of which three failed. The endpoint's ran 6,000 with one failure, and 30,000 with the fix and none.

### Tests that changed after a failure

The model that wrote these two changes also found the failures, and [a second review](test-reviews.md#changes-made-during-the-reviews) accepted them.

| Change | Reason |
|---|---|
| The leak check also waits while streams move to another ingress | In seed 811851 a device returned to its preferred router 59 s after the last fault. The check ran 0.3 s after the old circuits had closed, inside the 500 ms for their report. A planted leak fails 13 of 20 seeds before and after. |
| The end of the faults waits 2 s more for a block that is still pending | In seed 951399 the block committed just after the test had tried to lift it, so the device was rightly denied. |

## Fifth check: overload, a lost data center and partial knowledge

A fifth model, which had written none of the product, read the code added since 010fca9 and drove it into each suspected fault.
Every fix has a test that failed before it.

### Faults found

| Fault | Found by | Fix and test |
|---|---|---|
| A notice that revoked everything carried no denials. After a router's restart, or a block beside a wide policy deletion, a stale controller readmitted the blocked device. | Reading | a196627, `TestDenialIsKnownBesideWideRevocation` |
| At the connection limit of a proxy or tunnel, pending dials, as from a port scan, aborted established idle connections. | Reading | 5b3964f, `TestPendingDialsDisplaceNoEstablishedConnection` |
| Idle streams were lost after a connection reset at a saturated router, 12 of 60. The device waited 15 s, and the host 10 s. | A script | 6f44da2, `TestStreamsOutlastResetAtSaturatedRouter` |
| An unreachable listener was never probed again. With no informed controller, dials failed after the line's return, until the ticket expired. | Random partial repairs, 5 of 1,500 seeds | 4bd0515, `TestLostListenerReturnsWithoutAnnouncement` |
| An ingress that had missed a listener's announcement did not find it. | The same, 1 seed | 933fa22, `TestListenerIsFoundAfterMissedAnnouncement` |
| The dials that share one slow request to a controller had no bound on their number. | Reading | 881b80a, `TestResolvesThatShareASlowRequestAreBounded` |
| A suspected link came up again on any frame. After a one-way cut the peer's probes did that, and the router's devices left after 2.0 s instead of 1.7 s. | Simulation seed 800876 | Only an answer ends a suspicion: `TestOnlyAnAnswerEndsASuspicion` |

### Faults that remain

- A repeated open of a stream that the host has shed gets `REJECTED` instead of `OVERLOADED`, because a session keeps only its last refusal. One run had 273.
- With every transit router paused, a client whose two routers are both isolated may stay with the one that does not reach its host: 2 of 6 proxies.
- A takeover took 3.25 s instead of 3 s on a router with limited CPU, in 3 of 1,800 seeds. No promise bounds it.
- With every process short of CPU, at a load average of 190 to 240, goodput fell to about 0 and streams stalled for 12 to 20 s. No data was lost. It did not happen at a load of 50.

These were found by reading, and have no reproduction:

- An idle stream that leaves a silent but running ingress needs up to 16 s to notice and may queue for 20 s at a saturated one. Its host waits 26 s.
- A router misses denials that follow an incomplete presence log, or that it first hears from a controller without history. [Since fixed](status-fan-out.md#faults-found-on-the-way), as is the next.
- A prefetch that a lagging controller answers is not repeated before the first dial.
- A compromised router can list an intercepted address as a router's. The tunnel then excludes that address, and traffic to it takes the default route.

### Runs

The directed runs used real processes in a network namespace: six proxies, 60 dials a second and streams with sequence numbers. None repeated a request or delivered a wrong byte.
Their scripts and the random generators were exploratory, and are not in the repository.

| Run | Result |
|---|---|
| Three controllers and a transit router stopped, one survivor half connected, then an ingress killed and a device blocked | Dials failed only for the blocked device, and while the egress had no link. |
| Each role paused for 0.3 to 25 s | No stream lost |
| A host throttled to about 400 dials a second, offered 900 and 2,000 | 380 to 460 a second succeeded, and no stream paused for more than 178 ms. |
| 3,000 idle streams through a rolling restart, a lost data center and a saturated fallback | None lost |
| Simulation: 5,500 seeds of partial repairs after the fixes, 2,300 of stale controllers, 1,800 of overload with faults | Only the three slow takeovers |
| `TestSimulation`, 8,000 new seeds, and `TestPartialKnowledge`, 1,500 | Seed 800876 |

`TestPromises` ran with `-duration 2m`.

| Seeds | Code | Flags | Load average | Failed |
|---|---|---|---|---|
| 2001 to 2004 | f004da2 | `-partitions` | 50 to 190 | none |
| 2011 to 2014 | 5b3964f | `-uncached edge -writers 48` | about 230 | all four |
| 2011 and 2013 again | b312ae0 | the same | 35 to 55 | none |
| 2101 to 2104 | e5eb310 | `-partitions` for the first two | about 50 | none |

Seeds 2012 and 2014 were void: the test got no CPU for 222 of about 423 s. No other check failed.
**Seeds 2011 and 2013 got `NOT_READY` until 3.5 and 3.4 s after a restart, where 3 s are allowed.** As in the fourth check, the controller took about 1.5 s to listen, and then waited its 2 s for witnesses. The allowance is unchanged.
The two seeds were repeated only to test that explanation, and their passing fixes nothing.
At e5eb310 the package's directed tests also pass, and so do seeds 900000 to 900999 of `TestSimulation`.

## Sixth check: the simplified connect path

A sixth model, which wrote no code of the connect path, read most of the changes to it from 8fe7385 to 96372f0, and then ran the checks below.
Reading found only a broken benchmark. No run showed a lost write, a wrong byte, a repeated request or access after a revocation.

Of the faults that the fifth check left, 62b9d98 addresses the repeated open of a shed stream and the idle stream that outwaits its host.
7f0dbd7 addresses the denial from a controller without history and the prefetch from a lagging one.

### Failures that remain

| Run | What happened | Cause |
|---|---|---|
| `TestPromises`, seed 3012 | A restarted controller answered `NOT_READY` for 3.5 s, where 3 s are allowed. | As for seeds 1002 and 2011: a slow start on starved cores, and then 2 s for witnesses. The allowance is unchanged. |
| `TestPromises`, seed 3002 | A UDP `proxy` was gone 5.6 s after its restart, which ended the run. | Unknown, because its log was not kept. Its port was an ephemeral one, but a collision has a chance of under 0.1%. The seed passed when repeated for its logs, and none of 806 proxies exited that were started under similar faults. The test now reserves the ports, and prints the log of a process that it finds dead before a fault. |
| `TestSimulation`, seed 1301508 | 2 s after a host replaced its listener, a dial with early data got `OUTCOME_UNKNOWN`, with no node down. | Three controllers had announced the change, but the ingress still offered the old listener from a ticket that it had not used. By one trace, that listener ended just then. |
| Random cuts, 1 of 6 runs | All five controllers and one of three transit routers were killed. One dial failed, and a stream stalled for 6.8 s, until they had restarted. | Not found. Both routes of that ingress may have crossed the one router. |

The last two appeared after the release's code was final. Whether the earlier code had them is not known.

### Runs

All ran on 12 shared cores. `TestPromises` had `-duration 2m`, or 90 s in the last row.

| Seeds | Code | Flags | Load average | Failed |
|---|---|---|---|---|
| 3001, 3002 | 83b2d21 | `-partitions` | about 25 | 3002 |
| 3011, 3012 | 37499ee | `-partitions` | about 90 | 3012 |
| 3021, 3022 | 37499ee | `-uncached edge -writers 16` | not recorded | none |
| 3031, 3032 | 37499ee | `-partitions` | about 20 | none |

The directed runs used real processes in a network namespace. Their scripts were exploratory, and are not in the repository.

| Run | Code | Result |
|---|---|---|
| Each router cut off from a random half of the controllers, with hosts that move, revocations, cut links and a lost data center | afbadbd, 4 runs; 37499ee, 2 runs | 121,176 dials. The one failure above is the only one to the host that stayed. No stream was lost. |
| A host that shares one core with seven busy loops, offered 3,000 dials a second for 30 s, while a data center is lost | 717c1cb | 713 to 963 a second succeeded. No stream was lost, none paused for over 242 ms, and no dial failed after the load fell. |
| An ingress under the same conditions | 717c1cb | It served all 3,000, so this did not overload it. |
| A device is deleted, every router crashes, and only a stale controller remains | 717c1cb | 0 of 15 dials succeeded. |
| `TestSimulation`, 3,000 new seeds each; `TestPartialKnowledge`, 500 | 83b2d21 and 37499ee; 37499ee | Only seed 1301508 failed. |
| `TestRollingUpgrade` from v0.3.0, in both orders | afbadbd, 37499ee | No operation failed, of 248,593 in the second run. |
| The 49 reproductions of v0.3.0's faults | 37499ee | 48 pass. A second gateway still does not know a wildcard's names, which is [a limit](tunnel-fail-closed.md). |
| The README's "Try it", on a fresh clone | 092f2f8 | As described |

## Seventh check: the rewritten ingress, gateway and device

A seventh model, which wrote no product code, read the changes to routers and controllers from 6cda8e4 to fd3fb01 against the code that they replaced, and ran the checks below.
No run showed a lost write, a wrong byte, a false EOF or a repeated request.

### Faults found

| Fault | Found by | Fix |
|---|---|---|
| One frame from a transit router crashed an ingress. Its path began with router 0, which is also the second ID in the route key of a listener with one egress. It came with 15b698c. | Reading, then a test | 739d977, `TestForgedPathFromRouterZeroCrashesNoIngress` |
| A route that a direct link had displaced kept its unanswered probe, and was never probed again. | Reading | 739d977 |
| One TCP connect of over 10 ms to a site's second router left a device without a standby for an hour. With no controller, 8 of a site's 14 devices failed after their ingress's loss. The simulation reproduced that with one delay of 15 ms. | A run on starved cores | fd3fb01, `TestOneSlowConnectCostsNoStandby`. Such a device still has no standby for about a minute. |
| The guarantees said that no failover waits for a controller. One does, if the region and a further transit router carried both routes. | A run with no controller | The text |

### Failures that remain

| Run | What happened | Cause |
|---|---|---|
| A stale controller alone, seed 11 on ee5652f and seed 31 on fd3fb01 | A device whose dial policy had been removed moved to its site's other router, and dialed again for up to 71 s after the removal. Deleted and blocked devices never did. | That router had not held its session, or had crashed before it saved the denial. Both are limits in the guarantees, the first since this check. |
| Every edge router crashes 2 s after six revocations, on ee5652f | One removed policy was forgotten until an informed controller returned. | The limit of 30 s on saving denials |
| A lost data center, seed 31 on fd3fb01 and seed 11 on ee5652f | 2 dials and 1 dial got `OUTCOME_UNKNOWN` after the region's return, with every node running. | Not traced. In the first, two other clusters on the same cores stalled 3 s later, at a load average of about 140. |
| No fault in force, seed 11 on c2a5f51 | 2 dials got `OUTCOME_UNKNOWN`. | Three separate clusters stalled for about 1 s at that moment. fd3fb01 addresses a pause of transit routers. |
| Up to six clusters on six shared cores, on ee5652f | Three more runs failed hundreds to thousands of dials, and streams stalled for up to 31 s. None was lost. | Starved cores, at a load average of 160 to 210. Two of these runs found the last two faults above. |
| A data center is lost while a host or an ingress is overloaded | Some streams stalled for 2.6 to 3.1 s, and in the worst run for 4.9 s. | Probably the rule that a client postpones its repair by four times a reported queue delay. Not traced. |
| Ten links cut at once, seed 22 on 9e200d7 | One ingress's streams stalled for 3.1 s. | Not traced |
| A site cut off for 22 s, on 56ff8b6 | 12 streams to its host were reset. | The documented 15 to 19 s for an offline listener |

The seeds 11 of three failed runs were repeated on c2a5f51, on other cores, to test the explanation of starved cores. Their passing fixes nothing.

### Runs

`TestPromises` had `-duration 2m`, and two seeds shared six cores. It excluded 5 to 17 s of each run.

| Seeds | Code | Flags | Faults | Writes | Dials | Failed |
|---|---|---|---|---|---|---|
| 4001, 4002 | 9e200d7 | `-partitions` | 180 | 34,018 | 36,504 | none |
| 4003, 4004 | 9e200d7 | `-uncached edge` | 275 | 22,841 | 35,151 | none |
| 4011, 4012 | fd3fb01 | `-partitions` | 172 | 33,039 | 34,372 | none |
| 4013, 4014 | fd3fb01 | `-uncached edge` | 310 | 23,944 | 37,356 | none |

The directed runs used real processes in a network namespace, with no added latency: 5 controllers, 17 routers in three regions, 3 hosts, 42 devices, about 200 dials a second and 150 streams.
Each request had a unique ID that its host recorded. As a control, a revocation that no edge router could learn of was reported as a violation. The scripts are not in the repository.

| Run | Code | Result |
|---|---|---|
| Cuts from controllers and links with restarts; a lost data center; flapping regions; all controllers and transit routers lost after earlier faults; a stale controller; one blind end | 9e200d7, 8 runs; fd3fb01, 6 runs | No stream lost. Apart from the table above, dials failed only with `OUTCOME_UNKNOWN`, at a host's death or a cut. Revocations took at most 1 s. |
| Owners killed, paused and cut off, and ingresses stopped with no controller | 9e200d7 | The access log had all 648 circuits of the sampled device. |
| A host that shares a core with 15 busy loops, offered 4,000 dials a second, while a data center is lost | fd3fb01, 2 runs | 830 to 970 a second succeeded. Beside other tests on that core, only 13 to 510 did. No stream was lost, and no dial failed from 2 s after the load fell. |
| Both routers of a site under that load, with no fire | fd3fb01 | 3,500 to 3,950 a second succeeded, and no stream paused for over 0.9 s. |
| `TestSimulation`, 2,000 new seeds; `TestPartialKnowledge` and `TestEarlierFaultsLeaveNoDependence`, 800 each | fd3fb01 | None failed, nor did 11,000 seeds on earlier commits. |
| `TestRollingUpgrade` from v0.3.0, in both orders | 30e3415, 9e200d7, fd3fb01 | No operation failed, of 255,096 in the last run. |
| The 49 reproductions of v0.3.0's faults | 2cb5658, fd3fb01 | 48 pass, as before. |

Of the changes after fd3fb01, 5bd9799 was only read, and 1c6eded was not checked.

### Tests that changed

The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| fa9428f: the takeover checker also samples the owner at each takeover | As strict: the same condition and bound, at one more instant. |
| fd3fb01: a device with no standby may make 10 connection attempts, not 4 | It follows the fix. The bound with a standby and the count of handshakes are unchanged. |

## Eighth check: shedding at a host's backlog, and the release's code

An eighth model, which wrote no product code, read every change to the code from fd3fb01 to 2ae6038, and ran the checks below. The reading found no fault.
No run showed a lost write, a wrong byte or a repeated request. The directed runs found two limits, which the guarantees now state.

### Runs

`TestPromises` had `-duration 2m`, and two seeds shared six cores with the simulations. It excluded at most 2.7 s of a run.

| Seeds | Code | Flags | Faults | Writes | Dials | Failed |
|---|---|---|---|---|---|---|
| 4021, 4022 | 1c46234 | `-partitions` | 211 | 30,396 | 33,467 | none |
| 4023, 4024 | 1c46234 | `-uncached edge` | 284 | 22,045 | 34,302 | none |
| 4031, 4032 | 2ae6038 | `-partitions` | 193 | 31,110 | 32,667 | none |
| 4033, 4034 | 2ae6038 | `-uncached edge` | 301 | 22,675 | 37,065 | none |

The directed runs used real processes in a network namespace, with no added latency: 5 controllers, 10 routers in three regions and one host, which recorded each request's ID. Their scripts are not in the repository.

| Run | Code | Result |
|---|---|---|
| 45 devices. Each router is cut off from two or three controllers, nodes restart, and the data center is lost. After its return the routers reach only its controllers. Three rounds, with 18 revocations. | 1c46234, 3 runs; 2ae6038, 1 run | None of 76,702 permitted dials failed, and no echo took over 43 ms. No revoked device had a success after 0.05 s. |
| The same | 2b90f69 | 63 dials got `OVERLOADED` in the last seconds, as eight other clusters started on its cores. Those eight runs were discarded. |
| `TestSimulation` and the consensus's `TestSeeds`, 2,000 new seeds each; `TestPartialKnowledge` and `TestEarlierFaultsLeaveNoDependence`, 800 each; `TestOverloadEndsWithItsCause`, 90 | 1c46234, from seed 8400000; 2ae6038, from 8500000 | None failed. |
| `TestRollingUpgrade` from bd0df5d, in both orders | 2b90f69, 1c46234, 2ae6038 | No operation failed, of 355,111 in the last run. |
| The 49 reproductions of v0.3.0's faults | 1c46234, 2ae6038 | 48 pass, as before. |

### A host whose line is full

The suspicion was that a lasting backlog sheds the repairs that a failover needs. 120 devices had 360 streams, which offered about 3 Mbit/s of 400-byte echoes, and made 40 dials a second.
The host's line was limited to 2 Mbit/s for 82 s, and the fault came after 12 s. Each figure is the longest echo of one run, in seconds.

| Fault | fd3fb01, without shedding | 2b90f69 |
|---|---|---|
| An egress is paused | 15, 38, 35 | 24, 9, 24 |
| The host is cut off from an egress | 22 | 27 |
| An ingress is paused | 36 | 5 |
| The data center is paused | 54 | 11, and 14 on 1c46234 |

No stream was lost. Most dials got `OVERLOADED` until the limit was removed. Wrong guess: the first pair of runs suggested that shedding lengthens the tail. The waits that remain were not traced.

### A second region's loss just after a return

The sequence of `TestIdleHostLearnsOfBetterRoutes` ran with the second loss at each second from 1 to 20 after the return, with three seeds. With controllers, a write always arrived within 2 s.
With none, the host's write did not in 59 of 60 cases on 2b90f69. On 1c46234 it did not up to 3, 4 and 8 s after the return.
The client's write fails in the same cases, so the ingress itself has no redundant route yet.

Read but not reproduced: since 03dd4a5, a route that is only faster also starts the 5 s between two announcements to a host. That may delay the announcement of a failure.
