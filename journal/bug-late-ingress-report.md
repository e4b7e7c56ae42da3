# A late report kept a dead stream open

**Found by** a model checking recorded requests under faults. Hosts held streams for 52 to 62 s after their clients' end.

**Cause.** A controller's report of a lost ingress restarted the 50 s, however long audits had gone unanswered. This was found by reading the code: the original records were not traced.

**Fix.** The time counts from the first unanswered audit if that is earlier. A host still adds the time that it takes to learn of the failure. Counting from the last contact was rejected, because it would leave a live client as little as 30 s to resume.

**Test.** `TestLateReportOfLostIngressDoesNotRestartTimeout`.

**Cost.** None.

**Still open.** The 50 s count from a timely report of the failure, and so end a few seconds late. `TestKnownIssueStreamOutlastsAuditTimeout` shows that as an expected failure.
