# A late report kept a dead stream open

**Found by** a model checking recorded requests under faults. Hosts held streams for 52 to 62 s after their clients' end.

**Cause.** A controller's report of a lost ingress restarted the 50 s, however long audits had gone unanswered. This was found by reading the code: the original records were not traced.

**Fix.** The time counts from the first unanswered audit if that is earlier. A host still adds the time that it takes to learn of the failure. Counting from the last contact was rejected, because it would leave a live client as little as 30 s to resume.

**Test.** `TestLateReportOfLostIngressDoesNotRestartTimeout`.

**Cost.** None.

## The time to learn of the failure

The 50 s still counted from a timely report, and so ended about 5 s late.

**Fix.** The report has `silence_ms`, the time since the controller last heard the router, and the host counts from then. It never counts from before its own last contact.
A controller that lost its connection over 10 s earlier, or one of v0.4.0, gives no time, and the host counts from the report.

**Test.** `TestStreamEndsAuditTimeoutAfterFailureOfIngress`, `TestReportOfLostRouterDatesItsFailure`.

**Cost.** A client has 50 s from the failure to resume, where it had up to about 55.

## The report's own delay

A report waited for a status and then in the background class, so the reset came after up to 50.9 s. The egress now adds those 0.9 s to the silence, and a client has 48 to 50 s to resume.
`TestHostResetsStreamAuditTimeoutAfterIngressFails` tries 20 phases. `TestVanishedClientLeavesNothing` allowed 50 to 56 s from the crash. It now requires 50 s from the dial, and allows 50 s from the crash.

**What remains.** A host cannot tell a vanished client from a live one whose router has failed or is cut off, so the server learns of it after 50 s, not 30 (`TestKnownIssueHostLearnsLateOfClientThatVanishedWithItsRouter`).

## A restart of all routers

**Found by** a model testing the clients and connectors. A client failed together with every router, the routers returned after 10 to 20 s, and servers got their reset after 60 to 68 s.

**Cause.** With no neighbor left to report the failure, the controller learned of it from the restart. It took any silence of over 10 s for a failed control connection, and gave no time.

**Fix.** It omits the time only if neighbors vouched for the router for over 10 s of that silence.

**Test.** `TestRestartOfAllRoutersDoesNotDelayResetAtHost` failed before.

**Cost.** A controller that was itself cut off from every router dates a restart too early. If its report is the first, it extends nothing, and the host waits 50 s from its own last contact, as with no report.
