# A stream to a cut-off site stalls although its client reaches that site (open)

**Found by** a model checking a recorded load against the promises.

**How it showed.** Four controllers and a transit router were dead, and a site's two routers were then cut from all other nodes for 10.5 s.
A client that may use every router kept its streams to that site stalled for the whole cut. They then resumed, and lost no byte.
That happened in two of two runs, and in one of one on v0.4.0. In one run a dial also ended in `OUTCOME_UNKNOWN`.

**Cause.** Not traced. `TestKnownIssueStreamStallsWhileIngressReachesAnotherHost` shows a similar stall, perhaps with another cause.

No fix has been tried, and no test shows it yet.
