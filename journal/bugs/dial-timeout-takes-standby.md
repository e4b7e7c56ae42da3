# A dial's own timeout took it to a standby

**Found by** a tester (a model). With a primary that stalled for 720 ms of each 800, the standby got [142 of 480 connections](../slow-listeners.md#review). The documents say that slowness moves no dial to a worse precedence.

**Cause.** The rank, the hedge and the ingress's timeout all respected the precedence. But a dial without exclusive data also leaves a listener that has not answered in 250 ms and three round trips, and took any other.

**Fix.** If the only alternatives have a worse precedence, that timeout is 2 s. The ingress's report of a silent listener still moves the dial at once.

| The primary stalls | Plain dials at the standby, of 1,500 in the deterministic simulation | After |
|---|---|---|
| 720 ms of each 800 | 726 | 0 |
| 20 to 700 ms, four fifths of the time | 328 | 0 |
| 1,300 ms of each 1,500 | 963 | 0 |
| 1,800 ms of each 2,000 | 1,395 | 1,394 |

**Tests.** `TestPlainDialsStayWithSlowHostBesideStandby`, and `TestDialTakesStandbyIfHostAnswersOnlyProbes` for the timeout.

**Cost.** Beside a primary that answers probes and no opens, a dial takes 2 s, not 0.4 s.

**What stays.** The table starts 4 s after the fault. A host's first stall, and any of over 1.7 s, cannot be told from its death, and send dials to the standby.
