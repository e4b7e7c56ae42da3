# The return of a region at full size

## Problem

`data-center-fire.yaml` ran with 4,000 routers on 120 machines, at "State the question of a run at full size", with seed 111. No connect failed in the fire.
After the east returned at 160 s, 3,744 failed, from 163 to 175 s and from 189 s to the end, and 13,176 stalls failed P5. The run was not repeated, so **no change below is known to prevent that**.

The profiles cover whole processes, not windows, and the access routers' logs end in the fire. So each statement here is marked as measured or inferred.

## Measured

**The late routers were ingresses, and no egress lost a link.** These are the log lines of transit and hosting routers from 160 to 200 s:

| A transit router's link with | Link went down | Link became slow |
|---|---|---|
| An access router | 2,479 | 8,208 |
| A transit router | 0 | 118 |
| A hosting router | 0 | 38 |

**The two episodes differ.**

| | 163 to 175 s | From 189 s |
|---|---|---|
| Failed warm connects | 638, over 99% on one machine, which lost up to 3.3 of its 7 cores to the hypervisor | About 2,940, in all regions |
| Access routers that lost a link | 182 | 871 |
| At its start | The east's hosts bind at 161 s. Four controllers start, and a leader is elected at 166 s, when every region is late for 2 s | A transit machine loses over half of its time, and its links become slow |
| End | By itself | None in the remaining 11 s |

The access routers used 58 cores after the return, 39 in the minute before it, and 32 before the fire. So the return cost them about 760 core-seconds.
Of their 8,334 core-seconds in the whole run, the fire included, statuses took 957:

| Work of the access routers | Core-seconds | Repeated for |
|---|---|---|
| Applying records of listeners | 440, of which 112 rank changed ones | Each controller's copy of each record |
| `HandleAvailability` after a status, mostly a scan of all routes for slow links | 171 | Each status whose list differs from that controller's last: up to 10 times a second |
| Lost and new links, of which 95 scan all routes for lost ones | 124 | Each status that names any lost link of the network |
| Decoding statuses | 159 | |
| For comparison: storing tickets; storing routes | 26; 22 | |

**The requests were not the ingresses' load.** 115,910 `tickets` and 159,650 `routes` requests are 0.8 and 1.1 a second for each access router, which is about the pace of `Batcher`.
The 101,518 `path` requests cost the controllers 2 core-seconds. Tickets cost them 115 in the whole run, and directories 60.

## Inferred

Two loops answered lateness with work at every ingress:

1. **Lost links.** A late ingress loses its links. Five controllers announce each to all 4,000 routers, although no other router has a route over it. Each ingress scans its routes for each such status, and more of them are late.
2. **Slow links.** Under load some transit or hosting router changes its verdict between any two statuses. Each ingress then rebuilds its set and scans its routes for each status of each controller.

The slow transit machine probably started the second loop at 189 s, and the first one then spread it. The access machines had little headroom: the busiest was at 80% to 90%.
Both loops together took at most 295 core-seconds. That is 7 cores if spread over the 40 s, and more in the 23 s of the episodes.

**The records were mostly a burst, not the predicted loop.** [Listeners follow the feed's rule](listener-records.md) expected late egresses to be found lost or slow, and announced without a budget. None lost a link.
Encoding records took 6.9 s at the surviving controller, which announced both the fire and the return, and 0.5, 0.8, 1.0 and 2.3 s at the four that restarted. Those four figures include all slow verdicts that they sent.
From that, roughly half of the 440 core-seconds belong to the return. Verdicts are not logged, so their share is unknown.

The `path` requests are probably an effect: a host asks when both routes to an ingress have failed. The lookups probably follow the digest of the directory, which covers the routers' addresses.

Nine of 80 restarted hosting routers carried no reply for 10 s. The east's median connect stayed at 35 ms or more until the end, against 9 ms before the fire, so most dials had not returned to the east's hosts.
An ingress fetches about three optional tickets a second, and none while a request is pending. Whether that pace or the overload is the cause is not known.

## Changes

| Rule | Test | Before | Now |
|---|---|---|---|
| A lost link of a router that is no transit router, and has had no terminator, is announced only to its two ends | `TestLostLinkIsAnnouncedOnlyWhereRoutesMayCrossIt`: statuses with lost links, among 7 routers | 42, to all 7 | 12, to the 2 ends |
| Between two heartbeats, only the first changed list of slow links is applied at once. The next heartbeat applies the rest | `TestChangingSlowLinksAreAppliedTwiceInEachHeartbeatInterval`: scans in 10 s, with three controllers | 70 | 21 |

All 2,479 lost links above ended at such a router. A controller that does not hear the router, and so cannot know its terminators, still tells everyone.
With five controllers the second allows 2 scans a second in place of 11. Its cost: a second change within one heartbeat interval takes effect up to 1 s later. A router's own verdicts, notices from routers on a route, and losses do not wait.

With 220 real routers on four shared cores, the first logins are as expensive as before. There the egresses are late too, and that loop remains. Four pairs of runs, each pair side by side:

| | Before | Now |
|---|---|---|
| Control MB | 38, 58, 54, 51 | 57, 58, 58, 55 |
| Warm p99, ms | 5, 164, 727, 1,046 | 225, 339, 311, 1,214 |
| Failed dials | 0, 0, 0, 3 | 0, 0, 0, 0 |

## Not changed

[What the news of a fault costs](cost-of-news.md) has since dealt with all but the last.

In the order of their measured cost:

- **Records have no budget,** and an ingress applies each controller's copy, also for a service that nobody dials. Skipping a copy is not trivial: `isOvertaken` needs its time of arrival. Pacing at the controller needs a queue beside `changeLog`, whose entries expire after 10 s.
  `countCompetitive` alone took 85 core-seconds, and its result matters only for a partial ticket, news or a withdrawal.
- **The scan at each heartbeat** (92 core-seconds for `HandleAvailability`), and **the scan for each `Unreachable` notice** (91, probably in the fire). An index from routers to route entries would replace these scans and those above.
- **`has_new_links`** still goes to every router when an ingress's link returns. A restarted egress has links before it has terminators, so the first rule does not carry over.
- **A directory** costs a controller a pass over all routers: 12 of the 121 core-seconds of one that restarted.

The next run at full size should take a profile for each window, and keep the access routers' last log lines.
