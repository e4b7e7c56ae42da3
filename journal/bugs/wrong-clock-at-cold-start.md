# A wrong wall clock sets a small cluster's time

What this entry leaves open is superseded by [Unknown elapsed time revokes the signing keys](../unknown-elapsed-time.md).

**Found by** the consensus simulation, which has excluded the case since ([cluster time](../cluster-time.md)).

**How it shows.** Every controller reboots, and no router knows the time. In the simulation a sole voter then started cluster time 24 hours ahead, or 30 minutes behind, as its wall clock was.
Two controllers take the earlier clock, and started 30 minutes behind. Time that is behind extends the lifetime of what was issued before the outage.

**Cause.** Nothing but the wall clock measures an outage across a reboot. A short outage and a long one with a slow clock give a sole voter the same inputs, so no rule can tell them apart.
Two controllers see that their clocks disagree, but not which is wrong.

**Attempt.** `hasWallConflict` was extended from three controllers to two. Their cluster time then did not start. So one wrong clock stops every login, which breaks the other half of the promise. It was reverted.
The later clock is no safer, because cluster time never steps back.

**Test.** `TestKnownIssueWrongWallClockStartsTimeOfSmallCluster`.
