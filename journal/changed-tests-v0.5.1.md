# Existing tests that changed for v0.5.1

**Rule.** When a fault test fails, the system is fixed. A test that is itself wrong is replaced by one as strict, and somebody who did not write the change checks it.

The later fixes, from 7deaeec9 on, have [their own section](#the-later-fixes).

**Method.** The checker is a model that wrote none of these changes. It read the diff from 8a3d2f00 to 3a46e4e6 of every test file that lost a line, and the lines that were added inside existing tests.
It ran only two experiments, named below. "Checked by a tester" marks the verdict of another model, given at c3f34d85.

**Result.** In that range no test file was deleted, and no timeout or bound was raised. Five tests are weaker: one by an omission, and four because a fix changed the behavior.

## Weaker

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `TestSelfEnrolledRouterGainsNothingByName` | Activates revision 4 first. | The log must replay older entries under their own rules, so before revision 4 only the proposer refuses. | **Weaker**, checked by a tester and by the checker. The old expectation was wrong for the log, but no test requires the proposer's refusal for routers. In an experiment at revision 2, `CheckNameClaims` returned `CONFLICT` in all three cases. The test now asserts that too, so it is as strict again. |
| `TestFireNeedsNoOperator` | The east keeps its vote. The restarts of the survivors moved to `TestSurvivorThatRestartsAfterTheFireNeedsOnlyTrustDisk` and `TestEitherOfTwoVotersRestartsWithoutOperator`. | [A dead voter without a standby is no longer demoted](voter-demotion.md). | **Weaker**, checked by a tester. The old expectation matched the old documents. A survivor that restarts now needs `trust-disk`, which the changelog records as a cost. |
| `TestPromises`, `runUnattendedFire` | Expects three voters, and runs `trust-disk` after each restart. | The same decision | **Weaker**, checked by a tester. It does not check that `trust-disk` was needed; only the simulation does. |
| `TestStandbyReplacesOnlyAVoterOfItsRegion` | The dead voter stays a voter. | The same decision | **Weaker**, checked by a tester. |
| `TestOlderPeerCountsTowardNoMajority` | Waits for a peer's status, where it waited for `Reachable`. Also requires that a refused status leaves no index. | A peer is reachable only once it has answered. | **The wait is weaker**, checked by a tester. The checker finds the old wait wrong, and the assertion stricter. |

## Other changes of an expectation or a workload

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `TestNarrowConditionExemptsOnlyOtherIdentities`, formerly `TestNarrowConditionCoversServicesPoliciesAndItsOwnIdentity` | "Service after a router" expects `CONFLICT`. Two more cases. | [The console applied an effect that no review had shown](bugs/console-applies-unreviewed-effect.md). | Stricter. The old case required that bug. Enrollments of devices still cause no conflict, but those of routers now do. |
| `TestSearchDomainDoesNotUncoverName` | A running tunnel answers `wms.corp.example.office.example` itself, where it had to forward it. | A resolver appends a search domain after an answer without an address, so forwarding leaked a covered name. | As strict. The old expectation was wrong. The three uncovered names and the checks of a stopped tunnel are unchanged. |
| `TestStreamVersionIsTheActiveRevision` | Expects version 4. | The newest revision is 4. | As strict. Its message still says "version 3". |
| `TestEditedExportIsAccepted` | Deletes a document together with its `# exported` comment. | Each exported document has that comment. | As strict. The object count shows that the deletion takes place. |
| `TestAdditionThatFollowsAConcurrentRotationIsUndone` | `RunUntilConclusive` replaces a skip after `NO_QUORUM` or an unknown outcome. | A skip could hide a bug in every run. | Stricter. A failed assertion is never repeated, and three inconclusive attempts fail. An occasional false `NO_QUORUM` still passes, as it did before. |
| `TestDelayedStatementKeepsConnectionWithRestoredAttribute` | The same. A missing attribute fails at once unless the dial was measurably late. | The same | Stricter. Any missing attribute used to skip. |
| `TestRollingUpgrade`, `TestRollingUpgradeKeepsListsCurrent` | Their five subtests are top-level tests. From a release with a policy feed, they require that status has no warning about one. | They run side by side, and from two releases. | As strict: same orders, workloads and waits. [CI now runs the two tests of lists, and still omits the three under load](upgrade-tests-in-ci.md), of whose six trial runs one failed with `NO_QUORUM` on busy cores. |
| `TestPreviousReleaseMisroutesNoNamedDial`, `TestRollingUpgradeRefusesRouterKeyAtPreviousController` | Skip unless the previous release is v0.4.1. | They test what only v0.4.1 lacks. | As strict. CI supplies v0.4.1, and used to skip both. |
| `launcher.Process.Signal` | After `SIGSTOP`, waits up to 2 s for a thread to stop. | A tunnel answered 1 ms after the signal, which failed `TestForwardFirewallJudgesNameServersOfTunnelsClient` in 1 of 60 runs. | As strict. The harness was wrong to assume that the pause had begun. A bound that starts after the call now starts at the pause itself. Processes that are paused together stop one after another. |
| `checkLeaks` of the data plane's simulation | 60 s in addressable worlds, not 90 s | The extra time was needless. | Stricter |
| `TestStreamsOfBusyHostRecoverFromItsStall`, formerly `TestKnownIssueStreamsOfBusyHostStaySlowAfterStall` | The expected failure is an assertion. | The bug is fixed. | Stricter, with the same load and bound. |
| `TestDialsOfClientWithoutCPUDoNotStallItsStreams` | Seeds 1 to 30, not one seed. `TestKnownIssueDialsOfClientWithoutCPUSometimesStallItsStreams` is deleted. | [The bug](bugs/own-dials-stall-streams.md) is fixed. | Stricter. The deleted test searched up to 100 seeds, of which about one in ten stalled. In an experiment, seeds 31 to 100 passed too. `HOLDFAST_SEED` no longer selects a seed here. |
| `restoreInIsolation` of the consensus simulation | A restore that the promises do not cover is tried again each second. | A required event no longer occurred in the usual seeds. | As strict or stricter, checked by a tester. The checker agrees: the workload changed after a failure, but of a check of coverage, and it gained faults. |
| `TestUncommittedPromotionNamesAVoter`, `TestDemotedVoterDoesNotRefuseARecovery` | Reach two voters by a fire during a replacement. | A fire alone leaves three. | As strict, checked by a tester. |
| The consensus simulation's checkers and driver | Add `checkSecondDisk`, and report a failed record of membership. | New behavior | As strict or stricter, checked by a tester. |
| The consensus simulation's router | Reports majorities, and can answer late. | Real routers report majorities. | As strict. The delay is 0 in existing tests. |
| `TestCheckShutdownReportsEachUnreportedLoss`, `TestFailureIsDefiniteOnlyWithProof`, `TestServeSOCKS5`, `TestSelfEnrolledIdentityGainsNothingByName`, `TestServiceCounterCountsEachConnectOnce`, `TestConsoleAdmitsOnlyAdmins`, `TestImportValidatesFirstAndResumes`, `TestRestoreQuorumNamesAStepThatCanWork` | More cases or assertions | Tests of fixes | Stricter |

## Changes of helpers only

| Test | Change | Reason | Verdict |
|---|---|---|---|
| The data plane's simulated router | Contains the loop of the deleted `Node.Advance`. | The real router's driver now runs the timers. | As strict. It does not model the driver's bound on one hold of the lock. |
| `internal/endpoint/attributes_test.go` | Calls `Conn.presentAttributes`. | Two functions were merged. | As strict |
| `internal/tunnel/http_test.go` | Listens as the command does, and can wrap a service's connection. | New tests | As strict |
| Fakes in `diagnosis`, `console`, `apiclient` and `intercept` | Changed methods, and an attribute on each fake identity | Changed interfaces | As strict |
| Tests of `relay`, `score`, `routing`, `manifest` and `intercept` | Changed signatures and names | Changed code | As strict. `LateDelay` is still 50 ms. |
| `TestRouterReachesControllerThroughNeighbor`, `TestShutdownReportsUndeliveredData`, `TestConversion`, `TestBindingExamplesSurviveLossOfThreeControllers` | Setup moved into a helper. | Other tests share it. | As strict |
| `acceptStream` of the data plane's simulation, `test/isolate` | An optional hook, and a `-run` flag | New tests | As strict |

## The later fixes

The reasons are those of each change's author. A verdict is that of a tester (a model) that did not write the change. The weaker tests have their verdicts in bold.

### Changes of an expectation or a workload

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `TestDistantReadThatWaitsForDiskIsRefusedInTime`, formerly `TestKnownIssueDistantReadThatWaitsForDiskIsRefusedLate` | A proved read is timed from the loss of quorum. The product is unchanged. | It counted 1 s from a client's start that preceded the loss. The bound on a read without a proof stays. | Hides no broken promise. It tries three delays where it tried one. |
| `TestRepeatedRotationReturnsRoutersToARestoreUnderARetiredRoot`, formerly `TestKnownIssueRestoreUnderRetiredRootStrandsRouters` | Requires the refusal, and its remedy. The product is unchanged, and the known issue stays. | [A thief of those files holds the same keys](bugs/open-credential-issues.md). | **A bug turned into a limit,** not a fix. It checks only a router's TLS dial. |
| `TestSurvivorThatMissedARevocationIssuesSessions`, formerly `TestKnownIssueSurvivorThatMissedARevocationIssuesNoSession` | Causes a real revocation. | It committed an unusable key itself, which no fix could change. | As strict or stricter. A later change is unchecked: its setup restarts a controller and waits until that is ready, because 2 of 200 runs failed under pauses. |
| `TestSuddenOverloadOfEgressesRefusesEveryDialInTime`, formerly `TestKnownIssueSuddenOverloadOfEgressesRefusesSlowly` | Requires timely refusals. The product is unchanged. | [It no longer showed slow refusals](bugs/overload-still-open.md#a-later-measurement), only a rare one that also matches `OUTCOME_UNKNOWN`. | **Another predicate.** It adds a time bound, passes an error that matches both codes, and runs 5 seeds where 30 were searched. The known issue has lost its test. |
| `TestClientLeavesIngressWithNoLinkForRouterWithNoController` | Requires that the client stays at router 1, and cuts that router's links. The bounds are the same. | Its setup required [a needless move](bugs/client-moved-to-standby-without-controller.md). | As strict |
| `TestIdleStreamMovesToStandbyWithLinkThatIngressHasLost`, formerly an expected failure | Also cuts the standby's link to router 6. | The fix needs a route of the standby on the surviving path. The other case is `TestKnownIssueIdleStreamMissesStandbyWhoseRoutesAvoidItsPath`. | **Easier.** The original setup still fails with 3 of 6 seeds, and is in no test. The fix is partial. |
| `TestBindingKnownIssueExitGivesEOFToUnfinishedStream` | Deleted. Its Python case is a scenario that requires all data. Of its two Java scenarios, `replace_handler_after_writes` expects a socket's EOF. | Python is fixed, and Java [only if a write follows the replacement](bugs/java-replaced-handler-hides-failure.md). | Stricter for Python. **Weaker for Java:** that scenario writes all data first, so no test showed the cut stream with EOF. `TestBindingKnownIssueExceptionGivesEOFToUnfinishedStream` now does, unchecked. |
| `TestCoveredNamesStayPrivateAndOthersResolveThroughRandomFaults` | Gains a flush, a bound socket and a device with its own search domain. A sixth fault changes each seed's order. | Tests of fixes | As strict or stricter |
| `TestMinorityServesAndRefusesWrites` | Subtracts from a refusal's time the machine's measured stall during that command. | [A stall proves nothing](tests-under-stalls.md). | Unchecked. Two testers found a first version, which repeated a late refusal, **slightly weaker**, and one proposed this one. |
| `TestRun`, `TestWorkersAgreeWithoutCoordination` | A run that fails only the refusal within 1 s is inconclusive if each late read overlaps a generator's lag of about its excess or more. The workers have 60 s for their setup, not 15 s. | [Both failed under random pauses](tests-under-stalls.md). | Unchecked. A first version, in which any lag excused any late refusal, was **weaker**. The 60 s are only setup. |
| The tests of `apiclient` with fake controllers | Run on a simulated clock and network, with no repetition or excuse. `TestRefusedReadDoesNotWaitForASilentController` allows 875 ms and `TestLinearizableRuntimeReadHasADeadline` 1 s, where both allowed 5 s. | [One depended on the machine's load](bugs/paused-client-asked-no-second-controller.md). Other packages cover real TCP. | As strict or stricter. They no longer count CPU time. |
| `deploy/prometheus/alerts_test.yaml` | Expects the new summary of `HoldfastNoQuorum`. | The old one was false for a sole voter. | Unchecked |
| `TestAddressableServiceHasOrdinaryDiagnosis` | One more case | Test of a fix | As strict or stricter |
| The console's test of a verdict with 122 services | Expects "the configuration does not let the host serve", not "the host is down". | Its terminator is disabled, so the old verdict was false. | Unchecked |
| `TestRollingUpgradeOfLaterTunnelKeepsDNS`, new in these fixes | No longer covers the cluster's address. | An earlier release can fail to reach a covered router on busy cores. | **Narrower:** it tries no upgrade with a covered router. |
| `TestServersKeepNothingThatWasWithdrawn` | Its oracle has lost the exception `mayLoseMessages`. | [That bug](bugs/dropped-message-showed-removed-attribute.md) is fixed. | Unchecked |
| `TestValidTokenDoesNotOutlastTheLease` | Its token is issued 5 minutes before the same expiry. The assertions are the same. | No controller issues a token with a lifetime of 24 minutes. | Unchecked |
| `TestDownloadFillsLineDuringAndAfterLastingDelay` | Runs at three fixed phases of the drains. A fourth is `TestKnownIssueQueueOutlastsDelayThatEndsAtDrain`. `runVirtual` starts every test of `transport` at a fixed phase. | Its phase followed the real hour, and [8 of 64 phases miss its limits](bugs/lasting-delay-shrinks-window.md). That bug is open. | Unchecked |
| `TestProxyServesOnlyNeighborsAndReachesOnlyMembers` | First waits until the router admits its neighbor. | 3 of 320 runs failed before, and none after. | Unchecked |

A tester's script for `resolve` before a forced recovery was replaced by a copy that fails only on the word "never". Its checker calls that **weaker**: the write still applies, which is now a known issue.

### Expected failures that became assertions

| Test | Verdict |
|---|---|
| `TestSoleVoterAnswersInTimeBesideOneWayLinks` | As strict or stricter |
| `TestClientDoesNotMoveToStandbyWithoutController` | Stricter |
| `TestStrictReversePathFilterAdmitsRepliesOfPolicyRoute`, `TestSearchOfMasqueradedDeviceGetsNoPublicAddress` | Stricter. The first has since gained a step, which is unchecked. |
| `TestLateAnswerDoesNotDelayLeavingSilentIngress` | Stricter |

### Tests of fixes that were withdrawn

None of these changes is checked.

| Fix | Its tests |
|---|---|
| [A sole voter admits any controller](bugs/sole-voter-admitted-no-controller.md) | `TestKnownIssueSoleVoterWithoutStandbysAdmitsNoController` is back. The case of an emptied standby stays as `TestEmptiedStandbyIsTheSecondDiskOfASoleVoter`. `TestCopyOfASoleVoterLosesNoWriteOfAJoiningController` now takes its copy before the loss of the standbys. |
| [Routers trust the permissions that v0.4.1 lists](bugs/upgrade-denies-permitted-clients.md) | Its two tests are deleted. `TestKnownIssueEditOfPreviousReleaseDeniesOtherClientsBesideAStaleSurvivor` is back unchanged. |
| [A stated key with no effect is refused](bugs/stated-key-has-no-effect.md) | `TestKnownIssueStatedKeyHasNoEffectBeforeRevision4` replaces its test. |

### Changes of helpers only

| Test | Change | Verdict |
|---|---|---|
| The data plane's simulation | Its controllers keep a presence table, and its routers are told that their timers are late, as real ones are. `hasUsablePath` counts a controller behind a neighbor in one new test. | As strict |
| `TestClusterOfOneGrowsOnlyIfItCanRecordThat`, `TestLargeIPv4ReplyPassesLinkWithSmallerMTU` | Share their setup with a new test. | As strict |
| `TestKnownIssueFlushedRulesetLetsBoundSocketSendInClear`, `fakeSystem` of `intercept` | A new skip message, and one more method | As strict |
| `lineLoad.measure` of `transport` | Reads the line's delay under its mutex. | As strict |
| `RetryTransient` of `testcluster` | Also repeats `OVERLOADED` in a setup, because a pause of 500 ms sheds a queued login. | Unchecked |
| `TestRouterWithholdsAttributeThatNoControllerCanSign`, `TestRestartedHostKeepsPortClosed`, `TestLossSurvivesCrashBeforeFeedIsSaved` | Their setup moved into helpers. | Unchecked |
