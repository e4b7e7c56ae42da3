# A paused survivor's corrected time stepped back

What this entry leaves open is superseded by [Unknown elapsed time revokes the signing keys](../unknown-elapsed-time.md).

**Found by.** A model reviewing the fix for paused machines. No release had the bug.

**Symptom.** The only survivor missed 15 s, and served the time that routers showed. When two rebooted controllers restored quorum, its time fell by 15 s.
In the simulation, a follower that was behind in the log also served a time that was ahead by what it had missed.

**Cause.** The routers' correction was kept apart from the time that peers get, and each renewal dropped it. Between a leader's answer and the renewal, both corrections counted.

**Fix.** The correction becomes cluster time as far as the median wall clock of the reachable controllers, or a peer's answer, confirms it.

**What remains.** If half or more of the reachable controllers' wall clocks stood still too, nothing confirms the routers, and time can still step back.

**Tests.** `TestPausedSurvivorKeepsItsCorrectedTimeWhenQuorumReturns`, `TestMissedTimeIsNotCountedTwice`.

**Cost.** None.
