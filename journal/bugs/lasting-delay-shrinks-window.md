# A hop took a lasting delay for its own queue

**Found by** a tester (a model), in the simulator: a host's outbound delay rose by 2 s and stayed, and that of another changed between 1 and 3 s every 4 s. Dials failed, and streams stalled. Busy transit links with 2% loss stalled streams too.

**Cause.** The [limit](../transport-window.md) took every delay beyond the least round trip for a queue, and scaled itself by their ratio: to one packet. Only a drain could correct that, by half each time, and drains are eight or more round trips apart.
Loss does the same where the kernel reports no retransmission, as in the simulator or beyond a proxy: on a busy hop some packet is always missing, so every probe is one timeout late.

**The missing invariant.** The hop's own queue is the time that the line needs for the bytes in flight. A delay is therefore not that queue if the line delivers as many bytes in half of the time, or if more bytes in flight do not lengthen it.

**Fix.** `lastingDelay` makes both tests on the probes that the hop sends anyway. A delay that passes one counts as distance until a probe takes less. A drain that lowers it is repeated at once, because the end of a delay turns a full window into a queue of the same length.

One hop in virtual time, on 100 Mbit/s with a round trip of 6 ms. The cells hold the longest time of a message of 400 bytes.

| Messages a second | Fault | Before | After |
|---|---|---|---|
| 100 | 300 ms more | 5.3 s | 0.3 s |
| 100 | 2 s more | 34 s | 2.5 s |
| 1,000 | 2 s more | Nearly none arrived in 60 s | 7.4 s while the limit doubles, then 2.0 s |
| 100 | 1 to 3 s, changing | 59 s | 4.5 s |
| 5,000 | 2% loss both ways, first 10 s | 5.4 s | 1.0 to 2.5 s |

A download on 4 Mbit/s behind 2 s gets 92% of the line, where it got 0.1%. On real processes the tester's scenario failed 22 of 325 dials before and none after, in one run each.
With 2% loss at the transit routers and 2,000 pushes a second, the slowest connect took 2.3 s before and 1.5 s after. Two cores did not carry a load at which that scenario stalls streams for longer, so those stalls are traced only on one hop.

`bench link --round-trip 70ms --streams 4` with the kernel's TCP, on two cores, shows no change beyond its noise. Direct TCP got 1.9 and 18.3 to 19.0 Mbit/s, so both versions miss 90% of it in the last three rows.

| Line | Runs | Mbit/s: before; after | Median echo, ms: before; after |
|---|---|---|---|
| 20 Mbit/s | 1 | 17.4; 18.1 | 86; 86 |
| 20 Mbit/s, 1% loss | 1 | 17.9; 18.1 | 84; 81 |
| 2 Mbit/s | 4 | 1.59 to 1.68; 1.67 to 1.69 | 95 to 188; 95 to 183 |
| 20 Mbit/s, jitter of 15 ms | 1 | 15.1; 13.0 | 154; 137 |
| The same, and 1% loss | 4 | 7.4 to 13.3; 7.7 to 14.9 | 115 to 141; 117 to 187 |

**Failed attempts.**

| Attempt | Result |
|---|---|
| The test of more bytes in flight on a saturated hop too | Four hops on 256 kbit/s took each other's queue for distance, and built one of 18 s |
| The rate of the answers alone, without that of the probes | A stall makes answers arrive together, so the hop's own queue passed for distance |
| No allowance for known jitter | On a line that stalls 89% of the time, the queue rose from 85 ms to 230, and to 410 at worst |
| No reduction below twice the lasting delay | A download kept 590 ms of queue in place of 255. The hop now remembers the longest recent delay instead |

**Tests.** `TestLastingDelayIsNotAQueue`, `TestChangingDelayIsNotAQueue`, `TestUnreportedRetransmissionsAreNotAQueue`, `TestDownloadFillsLineDuringAndAfterLastingDelay`, and `TestQueueOfOtherHopsIsNotALastingDelay` for the first failed attempt.

**Cost.** After a delay of 2 s ends, a download's queue takes about 15 s to return to 14 ms. On the line that stalls 89% of the time the median queue is about 100 ms, not 85. A rise of under 100 ms is still left to the drains, and can delay messages by 1.4 s once.

**What remains.** The recovery depends on when the delay ends in the cycle of drains. In 8 of 64 phases, one second apart, the download missed its test's limits, in one of them with about 1 s of queue after 20 s. That queue was gone 90 s later. The cause is not traced.
`TestKnownIssueQueueOutlastsDelayThatEndsAtDrain` shows it. A model found it when the test failed after 23:00: virtual time started at the real hour, so one hour in four selected a bad phase. It now starts at a fixed phase.
