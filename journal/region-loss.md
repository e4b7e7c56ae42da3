# The return of a lost region

`region-loss.yaml` on one quiet 8-core machine failed F3 with seeds 21 and 53, and missed its goal of 400 ms at p99.9 in both windows.

## A restarted router that carried no reply

The failure came and went: a second run of seed 53 passed. With each of the canary's dials logged, seed 21 showed two canaries that never
reached their *ingress*. One ended with a TLS handshake that had timed out after 10 s.

The fault was the simulator's. A canary dials at the instant of the restart, and may reach the dead router's listening socket, which the
simulator holds open during a silence. Closing it resets the connection. But a run's offsets are negative, and a connection that had received
nothing had a due time of 0, so the reset was held for minutes. f1a6bd7 fixed that. No check changed, and F3 failed in none of 11 runs after it.
The first failure of seed 53 logged no errors, so its cause is inferred.

| Wrong guess | Why not |
|---|---|
| The ticket ranks another listener first | Each service has one host in the canary's region, which ranks first. |
| Both routes end at the other egress | 150 seeds of the data-plane simulation, with a region restarted within 100 ms, all gave disjoint routes. |
| The ingress keeps an outdated ticket | Not seen in any run, but possible. See below. |

A status can pass a ticket reply, and the late ticket then replaced a newer one. No controller repeats an announcement, so the ingress lacked
a listener or an egress until its next scheduled refresh. It now asks again if the last announcement arrived after the request and has another
digest (c3a4287). `TestLateReplyLeavesNoOutdatedTicket` has three such orders, which all failed before.

### Review of e04d3d3, which tests each route separately

It is as strict for what F3 and T5 promise. It still needs a verified reply whose path ends at the restarted router, from the same start, with the same
period and timeout. It no longer needs that router to be faster than the other egress, which nothing promises. A forced open ignores the ingress's
mark on a failed route, but so does the second copy of an ordinary open. Neither canary shows that established streams move back.
It doubles the canary's load to 80 dials a second, so four of them match this scenario's 300 connects a second until they get their reply.

## Slow connects after the return

They were slow in every region, for 3 to 5 s, while the process with the access routers and devices rose from 1 core to 3.
TLS handshakes were 9.4 s of that process's 112 s of CPU in a whole run.

The guess was the move of the streams, 2 s after each device connects. But the delay began in the first second. A client on its fallback router tried
the preferred one with timeouts of 4, 8 and 16 s, so an attempt was pending for most of the time: at one instant, for 40 of 40 clients in a unit test.
The repeated SYNs bypassed the jittered backoff. The simulator repeats one every second, which is harsher than a kernel that backs off.

A client that has a healthy router now gives such an attempt one SYN, as a host already did (c1f5a69). Alternate runs, which differ only in that:

| Seed | `after_return` warm p99.9, before | After | Generator lag p99, before | After |
|---|---|---|---|---|
| 21 | 681 ms | 146 ms | 7.6 ms | 2.7 ms |
| 53 | 1,005 ms | 309 ms | 13.5 ms (void) | 5.8 ms |
| 7 | 539 ms | 310 ms | 11.1 ms (void) | 3.3 ms |

Five more runs with the change gave 135 to 372 ms. The cost is that clients stay on the remote router for longer, up to the backoff's 32 s.
The east's median was about 40 ms instead of 11 for about 18 s after the return, where it had taken 5 s.

## Slow and repeated connects after the loss

At that time p99.9 was 651 to 1,125 ms over those 11 runs. The last section has the fix.

All 300 repeats of one run named a host of the east, which was dead. None had `OUTCOME_UNKNOWN` while its host lived. They go on for 13 s after the loss,
because an idle device first learns of it when it sends early data to its dead ingress, and cannot know how far that went.

In seed 53, every connect over 520 ms before the return began between 10 ms before the loss and 750 ms after it, and ended 0.8 to 1.5 s after it. Each had sent early data,
moved to the fallback router, and waited until the controllers called the host's routers offline, which takes 1.25 s of silence. Later ones take about 350 ms.
Giving up sooner would report `OUTCOME_UNKNOWN` for hosts that are only late. Faster detection of a lost region was not tried.

## At scale 5, at 0331d5e

Seed 75, once, on four 8-core virtual machines with simulated delays. No connect failed and no check failed. The simulator repeated 827 of 120,000 warm connects.
The warm p99.9 was 1,917 ms after the fire and 770 ms after the return, against 1,174 ms after the fire for v0.2.0 on one 32-core machine.
The run is void, because the load generator lagged by 36 ms at p99.

Then three new seeds on one idle 32-core machine. No connect failed and no check failed.

| Seed | Warm p99.9 after the fire, ms | Repeated, of about 68,000 | After the return, ms | Generator's lag, p99 |
|---|---|---|---|---|
| 82 | 1,013 | 851 | 480 | 4.0 ms |
| 83 | 1,097 | 876 | 254 | 2.7 ms |
| 84 | 710 | 877 | 597 | 12.9 ms, so void |

## Early data waits for a near ingress

Both symptoms have one cause: an idle device sent early data to an ingress that was already dead. From then on it had to stay with a host that had died too.
I had looked for a faster verdict on that host. None can reach 400 ms without blaming live hosts, but a dial that has sent nothing needs no verdict.

So an ingress that has not been heard for 60 ms must first answer a resolve. If it is dead, the device moves, and the new ingress ranks a host of its own region first.
That costs a round trip to the ingress and two writes. It is paid only where it can help and is cheap: with early data, several listeners, several routers, and an ingress within 10 ms.
The reference scenario has one host for each service, and pays nothing. A late resolve now causes a ping after 20 ms, not 60.

`region-loss.yaml` at scale 1, alternately, on 6 cores of a busy machine. New is 9cd7afc, which also has a new event loop and a faster host. No connect failed.

| Seed | Warm p99.9 after the fire, ms: 1faf3cd; new | Repeated, of about 13,500 | After the return, ms | Generator's lag, ms |
|---|---|---|---|---|
| 91 | 1,151; 369 | 241; 0 | 258; 725 | 12.6; 12.0 |
| 92 | 710; 353 | 206; 0 | 282; 279 | 13.7; 7.0 |
| 93 | 1,167; 368 | 258; 0 | 323; 348 | 14.1; 9.6 |

A lag over 10 ms voids a run. With only the wait for the ingress, and the 60 ms, seed 21 had 409 ms and no repeat, where 1faf3cd had 398 ms and 227.
The 725 ms is a miss. A second run of that seed, to see where the time goes, had 337 ms, and every slow connect began within a second of the restart, in all three regions.
That suggests the CPU that 37 starting nodes take from the same 6 cores. Scale 5 was not run again.

An open that is in flight at the instant of the loss, as two were with seed 21, still waits 1.3 s for the controllers. So does one from a device whose ingress is farther than 10 ms.

## Early data at a dead ingress waited for its close

In a run of `region-loss.yaml` on four busy cores, about 20 connects took 8.1 s, which is a device's close timeout. A dial that has sent its early data to a dead ingress moves to the next one.
If that already knew the listener to be offline, the dial stayed on its old circuit until that connection closed, although another listener was on offer.
It now gets `OUTCOME_UNKNOWN` at once, as it does without a circuit. `TestEarlyDataAtDeadIngressDoesNotWaitForItsClose` reproduces the wait. On idle cores that scenario had no such dial.
`whole-region-fire.yaml` at scale 0.04 did: its slowest connect fell from 8,209 to 675 ms, in one run each of seed 903.
