# Two decisions about routes used the wrong evidence

**Found by** a model that read the code. Neither was shown on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A router that was over 0.4 s late never failed a dead route that a controller had reported | Its timeout, with the grace, was longer than the life of one probe, and each new probe restarted it | The timeout counts from the first unanswered probe | `TestLateRouterFailsReportedRouteThatStaysSilent` |
| A working stream was moved to a shorter route that had failed | An answer proved a route for 30 s, and a failure held for 3 s | A failure ends the proof, so the route is probed first | `TestStreamMovesToShorterRouteOnlyIfItHasAnsweredSinceItsFailure` |
