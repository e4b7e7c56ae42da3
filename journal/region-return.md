# A region's return

## Problem

The data center's fire passed at scale 0.1, and its return did not. For 2 to 11 s an east machine was saturated, p99.9 was 1,013 / 1,896 ms (warm / cold), and in two runs of three intact streams waited over 1 s.
Within three seconds every ingress refetched every ticket in use, took the routes that came with them, and sent its devices to hosts with which none had a session.

## Options

| Option | Verdict |
|---|---|
| Fetch only 8 tickets for each announcement | **Failed.** The retry for an announced listener fetched the others half a second later. |
| The controller ranks a new router last, for a time that differs for each ingress | Not built. A restarted controller cannot tell which routers are new, and a healed partition has no start. |
| Each ingress waits a random 5 to 60 s | Not built. One new host, or one returned transit router, would wait as long as a whole region. |
| Refetch nothing while a listener works | Not built. Traffic would stay in the far region until the tickets' regular refresh, 5 to 9 minutes later. |
| **Each heartbeat refreshes three outdated items, drawn at random** | Chosen. One change takes a second, and a region about 40 s. |

`Batcher.AddOptional` serves tickets and routes. It replaced the list of unconfirmed tickets and its retry, and the record of each route's first link.
A route that works is not replaced until the ingress's own links have been stable for 3 s, because a transit router that has just started is busy with handshakes.

## Each change

p99.9 in ms after the return, at scale 0.1, one run each. The first two rows use a fire of 40 s and a window of 20 s.

| | Warm | Cold | Warm p99 | Slow connects |
|---|---|---|---|---|
| Before, on five machines, seed 302 | 325 | 622 | 182 | 399 |
| The gradual refresh | 291 | 464 | 88 | 159 |
| The whole scenario on the 12 machines that `plan` sizes, with 6045c79, seeds 300 and 302 | 123; 123 | 201; 204 | 118 | under 4 in any second |

**Most of the miss was not the product's.** `plan` asked for 11.8 cores where the east machines had 8, and two controllers started beside 110 access routers, which then made 550 TLS handshakes with them.
And the simulated network gave a busy process one write of its peer for each read, before which the transport yielded, so a saturated process fell further behind (6045c79).

**Wrong guess:** that a slow second 16 s after the fire was the close of all circuits to dead hosts. Spreading those closes over 4 s moved that second by three, and left it as slow and in one process.
On the larger machines that second is not slow. The spread came back for another reason: at full scale, 139 logins were slow in that second. Its gain was not measured.

## The throttle for full lines

This change took the goodput of `TestFullLinesOfTransitRoutersCauseNoCollapse` under its floor of 40%. Why is not known: the routes and the line's calibration were the same.
The throttle oscillated, because five timely answers released it, 25 ms at that rate, and the next late open showed 300 ms later. Pings and their answers then took twice the frames of useful traffic.

| Variant, 12 seeds | Goodput |
|---|---|
| Before the gradual refresh; after it | 41 to 67%; 25 to 60% |
| Throttle urgent segments too | 35 to 68%. It would also drop acknowledgments. |
| Throttle only those that follow an unanswered segment | 29 to 65% |
| Keep 90% of the score for each answer, not 75% | 37 to 68% |
| **At most one step down in 75 ms**; in 150; in 300 | **57 to 70%**; 54 to 69%; 55 to 72% |
