# A second review of changed tests

**Problem.** When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and somebody who did not write the change checks it.
Several changes between v0.2.0 and 1faf3cd had no such review, and the suite had never run on 2 cores.

**Method.** A script listed every hunk of a test or scenario in those 207 commits that removed a number, a duration or an assertion, or added a skip.
Those that concern a fault test were read, except the ones in [the promise check's table](promise-check.md#tests-that-their-authors-changed). A doubtful change was undone, and its case was run.

## Verdicts

| Change | Was the test wrong? | Was the replacement as strict? | Now |
|---|---|---|---|
| The simulation's takeover bound, 4 s to 12 s | Yes. A false alarm doubles the detector's timeout on purpose, and no promise bounds a takeover. | No. It also excused a slow takeover with no earlier fault. | 3 s, and more only as earlier interruptions of that owner explain it. |
| e946c67: a dropped frame pays for a retransmission | Yes. Repeating what was lost does not answer lateness. | No. Each drop paid every device, without limit, so on a hop that drops everything no sender could fail the check. | Only the sender is paid, for at most twice its useful work. |
| 7a19ee3: a one-way cut also stops the reverse direction | Only for plain TCP. Behind a proxy the cut can stay one-way. | No. It hid the first fault below. | The one-way cut is back, beside a cut of all of a router's links. |
| c385669: after a client loses `use_router`, the host's end has 30 s | Yes. The host must wait for a resumption through another router. | Stricter: the client's end has 2 s without writing, where either end used to do. | Kept |
| `iperf3` keeps one stream through three faults | Yes. Its setup is one datagram with no retry. | Yes. The same flow must survive, and `dig` and `ntpdig` still open new flows after each fault. | Kept |
| ae50611: `ping` may cross several transit routers | Yes. Nothing promises one. | Yes. The check for the drained router is unchanged. | Kept |
| The transport's bounds, in e49ce79, a8db37a, d70b1e7, 7613e88 and 9315277 | In part. The order of goroutines moves a result even in virtual time. | No. See below. | Tightened |
| ba776b2: the endpoint's gap test kills a route at 10 phases, not 40 | No | No | 40 again. The longest gap is 243 ms. |
| 36723cb: the slow client's test also drops background frames | No | Stricter | Kept |
| 81c7d39: `explain` waits for a device's presence | Yes. Presence is reported in batches. | Yes | Kept |
| b354a75: a dial gives up on an offline host | It followed a change of the product. | Stricter: a window of 500 ms | Kept |
| fe04005: a host on a thin uplink dials each router once | Yes. It counted the dials of other routers too. | Yes | Kept |
| 99ef990: the API client's deadline follows the last proof of quorum | It followed a change of the product. | Yes: nine cases for three | Kept |

With both stricter checkers, 2,400 seeds from 500,000 pass, with 1,338 takeovers. A planted defect, probes without backoff or budget, fails the same 8 of 900 seeds
with the old credit and the new. So the hole in the old one follows from reading, and no run has shown it.

The transport's figures are the worst of 14 runs, 6 of them under the race detector.

| Case | First bound | At 1faf3cd | Measured | Now |
|---|---|---|---|---|
| Share of the line, one direction | 87%, then 90% | 88% | 91.8% | 90% |
| Share of the line, both directions | 87%, then 82% | 72% | 78.6% | 76% |
| Delay, both directions | 15 to 25 ms | 60 ms | 19.7 ms | 30 ms |
| Delay, three hops on 2 Mbit/s | 35 ms | 50 ms | 36.9 ms | 45 ms |
| A receiver that stalls a fifth of the time | 80%, 100 ms | 60%, 500 ms | 84.9%, 46 ms | 80%, 100 ms |
| Goodput and silence at 64 kbit/s | 54 kbit/s, 700 ms | 48 kbit/s, 1 s | 56.8 kbit/s | 54 kbit/s, 700 ms |

The second row was first set to 80%, from the 81.2% of those runs, and failed the next `make test`. Of 160 more runs under the race detector, 38 gave 78.6%, on older code too.

The second and the fourth row miss their first bounds. With both directions full, the model line also gives less than the 90% that is the aim on a real one.

## Faults found

| Fault | Found by | Fix |
|---|---|---|
| A device stayed with an ingress that it heard and that passed nothing on. With all of the ingress's links cut, dials ended in `OUTCOME_UNKNOWN` and streams were reset after 48 s, beside a healthy second router. | Scripting the case that 7a19ee3 had removed | d9425fd |
| New circuits crossed a draining transit router. An open takes both routes and keeps the faster, and the draining router remained the second route: until its replacement came, or for good with two transit routers. | `TestPingShowsPathAndDrainAvoidsRouter` on 2 cores. It had been taken for a flake. | 1086c22: a first open leaves out such a route, and a repeated one still takes it. |
| In a process that was busy with other work, 60 dials and 30 logins a second waited 5 to 9 s. Admission let 8 callers pass in each round, however long the round took. | `TestPromises` on 2 cores, in 4 of 4 runs | Long rounds admit more. The same run's median dial then took 0.2 to 2.9 s. The first fix counted wall time, so a process that got no CPU admitted everyone: 36723cb counts CPU time. |
| While one task of the event loop waited, no other socket or timer of an otherwise quiet process was served. | Reading | 0f6292a |
| The pacing of a device's requests queued them ahead of the limit of 1 MiB for each key: up to 16,384 of 24 KiB. | Reading | 4 MiB may wait. In the test a router held 1,000 of 1,000 before. |

Wrong guess: the first suspect for `TestPromises` was a stuck event loop, since the cluster took 60 s to count as healthy while a new client connected in 22 ms.
The history showed dials and logins with equal delays, and admission is all that they share. A run that ends early now keeps its history.

## Tests that were wrong on 2 cores

| Test | Cause | Change |
|---|---|---|
| `TestRandomMessagesStopNoNode` | Under the race detector, drawing the messages took most of its 30 s timeout. | They are drawn first. The seed, the messages and the timeout are the same. |
| `TestPromises` | Under the race detector its clients got no CPU for 65% of the run, which voids it. Every other check passed. | `make test` runs it without the detector, and two such runs excluded 33% and 23%. The nodes never ran under it. The directed tests and the SDK's own still do. |

The author of this review made these two changes, so they have had no second review themselves.

At 10a7e2b `make test` passes on 2 cores, in 14.5 minutes with most of its build cached.

## Changes made during the reviews

These were read by someone other than their author.

| Change | Verdict |
|---|---|
| The leak check waits until no circuit has opened for two heartbeats (6fdb092) | Accepted. A leak is permanent, so waiting cannot hide one, and circuits that moved for ever would time the test out. |
| The simulation waits 2 s more before it lifts a block that is still pending | Accepted. Only a committed block can be lifted, and no limit on the product changed. |
| The promise check's clients run without the race detector (a5767a4) | Accepted. Its nodes never ran under it, and its limits are unchanged. |
| The two-way share of a line is 76%, after one attempt at 80% | Accepted, as stricter than the 72% before. It is below the 90% that T16 asks of one direction, which `docs/internals/transport.md` states. |
| `TestStreamsSurviveFaults` runs its ten cases one at a time under the race detector | Accepted on a condition, which is met: they also run together without it, because they alone load one event loop with several clusters. Together under the detector they timed out on 32 cores, with 38% of all CPU time in its page faults, where they had passed before the event loop. Without it they take 0.2 to 4.2 s, as at 1faf3cd. |

One change has had no second review. `TestConnEndings` required a route of exactly three routers, and once got one through both transit routers, with a measured round trip of 79 ms.
Routes follow measured round trips, so that is allowed. The test now checks both ends of the route and accepts three or four routers (c26e195).

## Changes since 010fca9

The verdicts are model-labelled, by a model that had written none of these changes. It read `git diff 010fca9 9228d4f --diff-filter=MD -- '*_test.go'`.

| Change | Verdict |
|---|---|
| `TestTimerFollowsEarlierInput` was deleted with the event loop | Weaker: the property remained, with no test. `TestLateAlarmFollowsEarlierInput` restores it, and fails 200 of 200 rounds without `AwaitInput`. |
| The tests of admission, fair queues, processor counts, the memory reserve and the custom Ed25519 were deleted | Accepted. Their code is gone. |
| The tests of a process's own lateness were deleted | Accepted. One has returned, and `TestDetectorIgnoresSilenceDuringOwnPause` and the simulation's pauses cover the others indirectly. |
| The test of a held open was replaced | As strict. Without `PostponeOpen`, four tests of moves fail. |
| `TestTimerInequalities` lost one inequality | Weaker. An idle stream's move can now outlast its host's wait, which [the promise check](promise-check.md#faults-that-remain) lists. |
| `TestLevelHoldsBackSourcesThatNeverReturn`: 85% of the capacity, now 80% (d07be29) | Weaker, and not restored. The product now gives 84%, in exchange for failing no dial after a stall. The test is of this release. |
| `TestLossOfOneTransitRouterDelaysNoLaterDial` dials after 15 s instead of 10 s (21842ba) | Weaker: with both nearby routers lost, a dial at 10 s took over 100 ms. Restored, by holding opens for 8 s instead of 10. |
| `TestRevokedBindResetsStreamsAndReturns`: 5 s, now 32 s | Accepted. The backoff already reached 32 s in v0.3.0, and the old limit held only for its seed. |
| `TestVanishedClientIsReset` and `TestVanishedClientLeavesNothing`: 30 s, now 50 s | Accepted. It applies only behind a dead or silent ingress, by design. The 30 s case remains, and a lower bound is new. |
| `TestNoisySourcesShedOnlyThemselves` adds `RefusalTimeout` to its 100 ms, and `TestBurstOfOpensDelaysOnlyItsIdentity` one turn of 10 ms | Accepted. Both follow from the new shedding. |
| `TestPauseCausesNoReconnectStorm`, `TestFindsRouterAmongUnreachableOnes` and `TestSplitControlPlaneHidesNoHost` count more connections | Accepted. The difference is the standby connections. |
| `TestPrefersNearestRouterAndReturns`: 80 ms, now 200 ms | Accepted. Devices spread their fallback on purpose. |
| `TestIdleStreamsMoveAtOnceToRouterWithSpareCapacity`: 100 ms, now 500 ms | Accepted. Idle streams move in the background class. `TestIdleStreamsWaitOnlyForBackgroundDelay` keeps the 100 ms on hops that delay no background frame. |
| `TestStreamsSurviveFaults` bounds each read by 7 s instead of the whole transfer | Accepted. The data and faults are the same, and the cases run together under the race detector again. |
| The device tests' mock ingress reports a lost egress | Accepted. The simulation tests the real ingress's verdict. |
| `TestOrderedLaneKeepsOrderAcrossWorkers` has one class | Accepted. Reports use only one. |
| The two-way share of a line is 80%, the demo's fault is harder, and `TestRoutesComeFromControllerThatKnowsSome` asserts more | Stricter |
| `test/e2e` repeats a write after `NO_QUORUM` or `OUTCOME_UNKNOWN` until the test first interrupts a controller (d2c1976) | Accepted, though weaker. A stall of the shared disk is a real loss of quorum, the repeat keeps the request ID and is logged, and writes after a fault are as strict as before. But these tests no longer notice a healthy cluster that refuses one write, as one did in [the second check](promise-check.md#second-check). |

## Changes since 8fe7385

The verdicts are model-labelled, by a model that wrote no code of the connect path.

| Change | Verdict |
|---|---|
| The six answers that end a throttle are 75 ms apart, instead of simultaneous (8a9e803) | Accepted. The throttle now ends gradually by design, so this takes 450 ms. |
| In `TestReplayedOpenDeliversNothing`, a flow's datagram follows its open (8f43b1d) | As strict. An open no longer carries a datagram, and the assertion is the same. |
| `TestIdleStreamsYieldAtSaturatedRouter` waits 18 s instead of `IdleMoveTimeout` less 2 s (62b9d98) | The same limit: that constant fell from 20 s to 13 s. |
| `TestTimerInequalities` has two inequalities for one (62b9d98) | Stricter |
| `TestLevelHoldsBackSourcesThatNeverReturn` demands 85% again (85419e6) | Stricter. It undoes a weakening that is listed above. |
| `TestOrderedLaneKeepsOrderAcrossWorkers` fills half of a lane, instead of five lanes' worth (5306055) | Accepted. A full lane now refuses a task instead of blocking its submitter, and the assertion on order is the same. |
| The presence test counts attachments instead of list nodes (7f0dbd7) | As strict. The nodes are gone. |
| The router tests' device skips messages before the welcome (ac9ff62) | The fixture was wrong: a busy router may send its load first. |
| `BenchmarkBusyHost` was ported to the shared driver (46d93e3) | Broken: it replaced the driver at every connection. Fixed in 83b2d21. |

The reviewer itself moved the process launchers of `test/e2e` and `test/promises` into `test/launcher`, and five polling loops into `test/poll` (4169bde). That change has had no second review.
Each caller of a check keeps its timeout and interval. Three details of `test/promises` now follow `test/e2e`: it polls for a process's exit every 5 ms, polls for `cluster.json` every 100 ms, and sends SIGCONT after SIGTERM.
The consensus tests keep their launcher, which runs no controller, and the data plane's simulation keeps its `waitUntil`, which advances simulated time.

5bb1ad3 makes the simulator start the connects of an overloaded window in turns, after `overload.yaml` had failed on four shared cores. That is weaker.
The wait counts as latency and a shed connect as a failure, and real devices share no run queue. But the routers are now offered less than the scenario's rate, so its passing does not show that they bear that rate. It was reverted for that reason.

## Changes since 6cda8e4

The verdicts are model-labelled, by a model that wrote none of these changes. It read every modified, renamed and deleted test of all packages up to fd3fb01.
Most only follow a renamed type or a new signature, and are not listed. No scenario changed, no skip was added, and no test was deleted without a successor.

| Change | Verdict |
|---|---|
| `TestIdleStateIsSmall` allowed 632 bytes for a host's end instead of 288, and more for four other types (780d741) | Weaker. [The price](#the-price-of-a-larger-idle-stream) was too high, and 4c1de3d restored the compact form and every limit. `TestIdleStreamReleasesItsMachine` now also checks ciphers and buffers. |
| `TestLateReplyLeavesNoOutdatedTicket` got a second announcement (c1d7cc4) | Weaker. The test was right: its old form failed, and a v0.3.0 controller repeats no announcement. 8f8c6ee restored the test and the mechanism. |
| `FuzzMachine`'s host queued 20 KiB instead of 40 (780d741) | Weaker, and restored in 9ab7d47. Its host is now always accepted, because a write implies that. |
| The simulation's checker of takeovers also samples the owner at each takeover (fa9428f) | Accepted. It had timed two owners' deaths as one. The bound is the same, and only an owner that runs and is not cut off restarts the clock. |
| `TestUnreadLoopbackStreamHoldsLittleKernelMemory` listens on 127.70.0.1 (3d05b8f) | Accepted. The bound is the same, and without `LimitSegmentSize` it still fails, with 3.9 MB. But a real stream to 127.0.0.1 can exceed that bound on a machine that has cached much reordering. |
| The test of coalescing needs a busy process as well as a busy hop (fc4d5b8, 4ca8038) | Accepted. It follows a change of the product, and has five cases for three. |
| `TestOnlyRouterOnLANIsStandby` allows a device with no standby 10 TCP connects in 30 minutes instead of 4 (fd3fb01) | Accepted, though weaker. The product now measures each far router three times on purpose, the bound is exactly that, and the handshakes and the cases with a standby are as strict as before. |
| `TestReplayWindow` became `TestDatagramIsAdmittedOnce` | As strict: the same eleven steps |
| `TestHistoryForgetsNoRevocation` is stated in slots instead of generations | As strict: 10,240 revocations, of which 4,096 are held, as before |
| The endpoint's leak check counts pending opens instead of held bytes (d27e80f) | As strict |
| The test of a relayed block reads the list of blocks instead of a channel (5097170) | Accepted. The channel is gone, and `TestBlocksTravelThroughRouters` is unchanged. |
| `TestDerivedPathsAreComparable` lost its check of `Path.Contains` | Accepted. The method is gone. |
| `TestDenialFromSecondControllerIsRememberedAcrossRestart` no longer checks the error of the save | As strict. It loads the file, and checks the denial. |
| The shared launcher in `test/promises` (4169bde) | Accepted. The faults, signals, seeds and each check's timeout are the same. `Kill` now gives up after 10 s where it used to repeat, but each injected kill still requires the exit. |
| The promise check's proxies get reserved ports, and a process that has exited is logged (2e24fbe) | Accepted. No assertion changed. |

### Faults that the reading found

The same model read each commit of the endpoint, the device, the SDK, the transport and admission against the code that it replaced. No test had failed for either.

| Fault | Proof | Fix |
|---|---|---|
| A host admitted an open that was queued when its caller was denied, and its application read the early data. With a known session that was new in d27e80f. With a handshake it was older. | `TestDenialEndsQueuedOpen` | 9ab7d47 |
| A plain dial never left a listener whose circuits were lost as they opened, because each circuit restarted its timer (4ba3631). It failed after 30 s, where 6cda8e4 reached another host in 338 ms. | `TestPlainDialLeavesListenerWhoseCircuitsAreLost` | 84aae0a |

A failed path request crashed a host from 7622686 to 8f8c6ee. 9e200d7 had fixed that before those commits were read.

### The price of a larger idle stream

`BenchmarkBusyHost -busy.rates 2400` with 320,000 streams, three runs of each commit in turn, on three cores that other work also used:

| | 6cda8e4 | 30e3415, without the compact form |
|---|---|---|
| Live heap | 295 MB | 449 MB |
| One collection | 181, 139 and 144 ms | 539, 353 and 264 ms |
| Its CPU time | 292, 362 and 359 ms | 1,126, 950 and 724 ms |
| p99 of a connect | 32, 26 and 111 ms | 428, 58 and 39 ms |

Wrong guess: the first pair of runs suggested a p99 that was 13 times as long. The others show that noise explains most of that.

### Is the connect path smaller?

Counted with `go/scanner` and `go/ast`. Tokens exclude commas and semicolons. A join is each further value of an assignment such as `a, b = x, y`, and each `if` or `switch` that begins with a statement other than a declaration.

| | v0.3.0, regrouped (010fca9) | 6cda8e4 | fd3fb01 |
|---|---|---|---|
| Lines | 31,719 | 34,453 | 31,747 |
| Statements | 13,097 | 14,044 | 12,717 |
| Tokens | 184,586 | 205,868 | 194,832 |
| Words in comment lines | 44,534 | 51,149 | 51,406 |
| Joins | 148 | 259 | 287 |
| Lines of code above 160 bytes | 16 | 39 | 59 |

The fall of 2,706 lines since 6cda8e4 is real, and the comments have as many words as before. About 30 of those lines are joins, after cb200e4 split the ingress's.
About 25 moved out of the counted directories: the kernel timer's loop to `internal/clock`, a stack's growth to `internal/stack`, and the hooks of a dial to the tunnel's command.
Against v0.3.0 the path has 3% fewer statements, but 5.6% more tokens, so its lines are denser.

## Changes since fd3fb01

A model that wrote none of them read every change to a test up to 2ae6038. The verdicts are model-labelled. No fault test's limit, timing, workload or seed changed.

| Change | Verdict |
|---|---|
| d3c96dc: `TestOldServerIsRefusedByName` became `TestOldServerIsRefused` | Weaker, as the product is. A v0.2.0 server is still refused, but the client's error no longer names the versions. |
| f6e7dfa: `TestDirectoryThroughARouter` no longer requires an empty reply for an unchanged directory | Weaker by the deleted feature. The devices of bd0df5d send no digest through a router either. |
| 4887eeb: `TestExplainNamesTheMissingCondition` moved to `diagnosis` | It has more cases, and checks each cause. It is weaker in two ways: an allowed dial need not be free of failed steps, and the denied policy's case does not count routers. |
| 1c6eded: the ownership auditor gets one acknowledgment for each circuit | Stricter: one from a former owner is now a violation. |
| 8c286bd: the overload benchmark reserves its generator's heap, widens its port range and reports `first_normal_ms` | `recovery_ms` is unchanged. The new figure is more lenient, since it ignores a relapse. Earlier runs had another generator. |
| The other changes to existing tests | They follow renamed functions and changed signatures, and are as strict. |
