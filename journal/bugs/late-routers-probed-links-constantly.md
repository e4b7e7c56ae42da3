# A router that was once late probed its links for 20 s

**Found by** counters in the region's fire: heartbeats were a tenth of all socket writes. It is a regression of [shared lateness](../repair-budget.md).

**Cause.** A router asked its neighbors for their lateness while its own grace was above zero. That halves each second, and so takes over 20 s to reach zero. On a busy machine every edge router probed each link three times a second.

**Fix.** It asks only while its verdict on itself is in doubt. It also waits for the answers before it calls itself slow, and needs twice its neighbors' lateness for that. Equally late routers had each told all of their devices that they were slow.

**Also found.** An overdue answer sent two pings at once. And the simulation never told a busy router that its timers were late, as the driver does, so no test had exercised `is_late`.

**Test.** `TestOneLateTimerCausesFewLinkProbes`: 193 heartbeats against 37 before. `TestLatenessAddsBoundedShareOfFrames` covers the verdict. The double ping has no test of its own.
