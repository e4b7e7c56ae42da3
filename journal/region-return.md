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

## The burst when the controllers return

At full scale the access routers' CPU rose by 60 to 100% for 3 s, [six seconds after the return](data-center-simulation.md#after-the-third-pass-over-the-connect-path).
`--scale` hides the causes. It shrinks the log that a controller replays, the tickets of an ingress, and the rate of writes. At scale 0.03 the controllers started in 0.7 s, and their burst merged with that of the links.

The reproduction kept those three at full size: 300,000 stored identities, 5,000 services and 20 writes a second. It had 56 access routers with 4,500 devices, 96 hosting and 24 transit routers, on 10 cores.
Four of the ingresses had a canary, which may dial every service. That is their share at full scale, and they hold about half of all tickets. The extra identities and the limit on canaries were throwaway patches.
The burst came in the second after the controllers had replayed their logs, 1.4 to 3.5 s after the return. **That the replay ends at 6 s at full scale is inferred.**

| Cause | Change | Test |
|---|---|---|
| A starting controller holds its routers' connections. The hosts bound meanwhile, so it read an empty report and then each bind as news. Each of four controllers announced every service again. | A router reports only once the controller has answered `Hello`, which costs one round trip | `TestStartingControllerAnnouncesNoEarlierChange` |
| Each write of an identity made every ingress scan all its tickets and connections, up to 10 times a second. Writes resume with quorum. | It first looks up whether it knows the identity, as a client or a host | `TestUnrelatedNewsScansNoTicket` |
| Each returned controller's configuration made it parse every pass | Only a change of the members does | The same |
| The survivor's status could be the last to show a renewed lease, and an ingress whose heartbeat fell in between moved all its circuits | Another controller must be current at two heartbeats. An owner that stays stale is left 1 s later, within 2 s. | `TestReturnOfQuorumMovesNoCircuits` |

All access routers, seeds 11, 12 and 13, alternately. Other work shared the machine, and equal work cost up to half as much again from one run to the next, so the counts say more than the times.

| | 4c92706 | d888795 |
|---|---|---|
| Changes of services that were received in the 10 s after the return, thousands | 153; 156; 154 | 33; 34; 33 |
| Scans of all tickets for a write, in those 10 s | 2,866; 2,780; 2,624 | 0 |
| Circuits that were opened, rerouted or delegated, in those 10 s | 5,406; 4,238; 5,691 | 2,762; 2,809; 2,744 |
| CPU for controllers' messages in the 9 s after the return, ms, by profile | 1,320; 1,380; 1,190 | 240; 250; 220 |
| CPU in the busiest second after the return, ms | 1,214; 1,005; 1,228 | 867; 774; 782 |
| That over the mean of seconds 8 to 12 | 1.84; 1.62; 1.44 | 1.41; 1.18; 1.12 |
| Controllers' messages before any fault, as a share of the CPU | 14%; 14%; 22% | 2%; 1%; 2% |

The changes were timed together. In earlier profiles the scans for writes took 75 ms a second, and the passes 110 ms once.
All six runs passed P5, so **they do not show that the stalls at full scale are gone.** Six TLS handshakes for each router remain, 5 ms in all. They are not spread, because a restarted controller waits only 2 s for witnesses.
A write that names a service or a router still causes the scan.

**Wrong first reproduction:** with a canary for each of the 96 hosting routers, most ingresses held thousands of tickets. The machine saturated for 15 s and P5 failed, largely from the canaries' own dials.

**Found on the way:** each change of any listener of a service repeated the `RouteFailed` of every unanswered open to its dead listeners, 126 notices for one device's 7 streams. Each open now gets one (`TestEachUnansweredOpenIsGivenUpOnce`).
`TestDisplacedDeviceWithDeadHostsCausesLittleWork` failed on 3 of the seeds 1 to 100 before that, and still fails on 1.

## Why routers take more CPU than the baseline

`region-fire.yaml` without faults at scale 0.04, seed 2, once each, in cores. The first pair ran on 7 cores and the second on 10, so compare only within a pair.

| | Access | Transit | Hosting | Sum | Writes for a connect |
|---|---|---|---|---|---|
| b970a67 | 0.80 | 0.62 | 0.51 | 1.93 | 45.1 |
| d888795 | 0.99 | 0.81 | 0.58 | 2.38 | 45.6 |
| b970a67, with no simulated delay | 0.83 | 0.62 | 0.51 | 1.96 | 46.1 |
| d888795, the same | 0.96 | 0.69 | 0.46 | 2.11 | 46.1 |

The writes are the same, so at this scale the loss is not from sharing fewer of them. Go's scheduler is 70% of the transit routers' increase and half of the access routers'.
Two thirds of the increase go with the simulated delay: each delayed frame now sleeps on a Go timer, where the baseline used its event loop.
Without delay, a transit router's reads take twice the baseline's time, 11% of its CPU, since Go's poller needs a read that returns `EAGAIN` before each wait.
Skipping it was not built: `RawConn.Read` clears the socket's readiness first, so data that had just arrived would wake nobody.
The router's state machine is under a quarter of an access process, with no single large cost.

## A faster route must be announced too

To spare the return a message for each listener, an ingress announced new routes only after a failure. A host learned of faster ones from its next audit, up to 20 s later.
Meanwhile it kept a route that the ingress no longer watched. If that failed with the other, and no controller answered, the host's first message never arrived.

`TestHostWritesFirstOnIdleStreamsAfterTransitFailure` found it: on busy cores, where noise makes routes look faster, it failed 7 of 62 runs. I first suspected the limit of one announcement in 5 s, and the ingress's log refuted that.
Every change is now announced, and 40 of 40 runs pass. Faster routes are fetched only a few at a time, which came later and spreads those messages. `TestIdleHostLearnsOfBetterRoutes` needs only one region's loss to show the fault.
