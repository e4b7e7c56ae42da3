# What the news of a fault costs

[The return of a region](return-of-a-region.md) left a list of work that a fault causes at every ingress, and [the run at full size](where-the-time-goes.md) left several figures unexplained.
The rule that both lacked: **a fault or a return costs an ingress what it uses, and that is bounded however many nodes are late.**

## What that run's histories show

**The fire's tail was one slow round of statuses.** Warm connects that were slow and made a second attempt, by the quarter second in which they started:

| From | 30.0 s | 31.0 s | 32.0 s | 33.0 s | 34.0 s | 35.0 s | 35.5 s | 36.0 s |
|---|---|---|---|---|---|---|---|---|
| Count | 2,128 | 1,469 | 1,015 | 670 | 454 | 202 | 161 | 28 |

They tried a dead host first, so their ingress had not heard of its loss. In a small network the same ends at 1.2 s. A timer would give a step, and this is a slope, as from a loop that reaches one router after another.
`BenchmarkDataCenterFire` puts the largest round at 97 MB for each controller. That the round took these 4.5 s is inferred: no controller logs it.

**The takeover waited for the same round.** The survivors adopted about 170,000 circuits a second until 34 s, and up to 770,000 afterwards.
From 34.5 to 36.5 s, 690,000 circuits then left the two *survivors*. That is when their leases became 5 s old, so each probably looked outdated beside the other's late status.

**The second attempts before the fire were not before it.** All 413 repeats started in second 29, and were in flight when the hosts died. A connect counts in the window in which it starts.

**After a transit router's death** the slow connects were mostly those of the busiest service, through the far region. The two routers that died were the busiest, and so probably both near uplinks of its egress: until 59 s every slow path to it ended with a far one.
Uplinks follow the configuration and not liveness, so that remains.

**565,000 connection attempts** are about 19,000 dead peers, one attempt each 2 s: three controllers and two transit routers for each router. They took 78 of the access routers' 8,334 core-seconds in the whole run.
They stay. A slower pace needs a notice of the return from someone else, and the returns that matter most have no such witness: a controller behind a partition waits only 2 s for routers to check its disk.

**207,000 route requests** are the pace of `Batcher`, one a second for each ingress. Three rules kept its queue full. Their shares are not known:

- Every route was longer than before the fire, so every entry counted as improvable, and was asked for every 30 s and after each new link.
- Any late ingress that regained a link caused `has_new_links` everywhere.
- Any late ingress made the controllers' digests differ, so each incomplete answer was asked of every controller.

**Dials stayed away from the returned region** because an ingress drew its few refreshes a second from all outdated tickets alike. The busiest service had the same chance as one that nobody dials.
The nine routers without a reply probably waited for that draw too. The simulator adds 80 dials a second for each restarted router until it replies, which is 6,400 at the return.

**Egresses stalled when quorum returned.** Each write that removed anything made each egress read all its accesses: 7 to 12 core-seconds in each of the busiest hosting processes.

## Changes

| Change | Measure | Before | Now |
|---|---|---|---|
| A status names lost egresses in place of their records | The benchmark's largest round in the fire; all its statuses; their CPU | 97 MB; 238 MB; 1.4 s | 11 MB; 65 MB; 0.6 s |
| New listeners have a budget, and the listeners of a lost egress are not withdrawn again at its restart | The same at the return | 38 MB; 190 MB; 1.8 s | 16 MB; 116 MB; 1.0 s |
| Scores have a budget | Records for 42,000 changes in 10 s | 42,000 | At most 5,440 |
| An index from routers to route entries | Entries visited for a lost or slow link that one of 1,001 crosses | 1,001 | 1 |
| Copies of a record are skipped, and idle services are ranked at their next dial. Measured with the scores' budget | The ingresses' CPU for records after the return, in the slice | 8.0 s | 2.4 s |
| Listeners behind lost nearest links rank last for 3 s. Measured with the lost egresses | Slow connects in the 2 s after the fire, in the slice | 28 | 21 |
| Dialed tickets are refreshed first | Heartbeats until one among 1,000 is drawn | Up to about 170 | 1 |
| Links of a router without terminators are news only to it, and it is in no digest of background requests | Requests for one incomplete answer, with three controllers | 3 | 1 |
| An ingress's own lost link resets what counts as an entry's best | Polls of a redundant entry until that link returns | One each 30 s | None |
| A late status ages its controller's lease | `TestOwnerIsNotReplacedByControllerWhoseStatusIsLate` | Moves at 5.3 s | Stays |
| Announced liveness wins over a reply that it has passed, and no sweep repeats a pending prefetch | Tickets asked for again, beside 46,400 first requests, by 260 routers on two cores | 67,000 | 0 |
| An egress filters its accesses by identity before it reads them | Not timed | | |

The *slice* is `data-center-fire.yaml` with 20 access, 48 hosting and 12 transit routers, 2,500 services and the full size's load for each ingress. It ran once for each version, on four shared cores that its return saturates, so all three runs were void.
The first stayed late until its end and failed 2 connects. The later two recovered after 15 s and failed none, and still had stalls of up to 5 s before that.

**Late egresses had a loop of their own.** A count of each reason for a request, in a network that lacked CPU, showed it: a controller found an egress lost while a reply was queued, so the ingress asked again, and by that reply the egress had returned.
Without it such a network sends less, and still fails. These are the first 8 s of logins with 220 real routers on two cores, in four pairs of runs, each pair side by side:

| | Before | Now |
|---|---|---|
| Control MB | 133, 117, 119, 83 | 65, 77, 102, 87 |
| Failed dials | 345, 316, 208, 306 | 144, 320, 361, 397 |
| Failed dials in the next 8 s | 935, 860, 4, 893 | 0, 905, 676, 992 |

The machine's load was 150 to 300 on 32 processors, so the cores of one pair were far from equal, and these show no gain in dials.
On four cores, three runs before failed 8, 18 and 3 dials. Two with every change but this one failed 0 and 388.
What such a network still repeats is the second opinion on a ticket whose egress a controller does not hear: 17% more tickets in one count.

## The next run at full size

It had every change but that for replies which news has passed, and other work of the same day. It ran once, with seed 112, on other machines.

| | First run | Second run |
|---|---|---|
| Warm connects of over 400 ms with a second attempt, from 31 s on | About 4,900 | About 470 |
| Restarted hosting routers with no reply for 10 s | 9 | 0 |
| Warm connects after the return: median; p99; failed | 38 ms; 5.7 s; 3,581 | 19 ms; 0.9 s; 957 |
| Takeover: half; 90%; last | 4.5; 5.7; 8.1 s | 2.9; 3.6; 8.3 s |
| Warm connects after the fire: p99; p99.9; failed | 462 ms; 1.4 s; 0 | 619 ms; 5.8 s; 860 |

**The fire's tail got worse, for another reason.** Single machines of access routers and devices were 85% to 93% busy for 2 to 9 s after a fault, and their routers refused dials.
The takeover's last circuits are those of one such machine, whose routers gave up their dead owner only after 35 to 38 s.

What fills those machines is not known. On the worst, the minute after the fire cost the routers about 7 core-seconds more in control messages than a quiet minute, of which 2 applied lost egresses, and 4 more in allocation, which overlaps with those.
Nothing else stood out in a profile of 60 s, so the simulator now profiles the first 10 s apart. That the news now arrives everywhere at once, where it was spread over 4.5 s, may be part of it.
The simulator's own check of every idle stream takes 0.2 cores of such a machine from the first fault on.

## Costs

- A new listener can be announced seconds late while thousands appear. A dial that finds no usable listener asks a controller, and does not wait for that.
- Routers of v0.4.1 still get each loss by service, from a second log, so their fire costs the same 87 MB in one round.
- A listener that drains in the same 25 ms in which its egress is lost is announced only as lost.
- After a false alarm, dials take a farther listener until the egress answers a probe, or for 3 s.

## What failed, and what was not built

- **Wrong guess:** that the ingresses' scans were the fire's tail. They were the return's. The tail was at the controllers, which the profiles of whole runs did not show, and the slow connects' start times did.
- **A binary search in the subscription for each changed service** made statuses three times as expensive, because a fire changes more services than a router holds. A status now walks the shorter list.
- **The first version of lost egresses could revive a dead listener.** A new subscription gets the last 10 s of records, and those no longer ended with the loss. It now gets the losses too.
- **A third queue for the withdrawals at a restart** doubled the return's records, and told the ingresses nothing. "Announce no withdrawal of a listener whose egress was lost before it restarted" removes it.
- **One controller for each ingress's records** was not built. The others must join whenever they hear other routers, and repeat their log. That is the case in a return and under lateness, where the saving would matter.
  So an ingress still decodes five copies: 0.7 of the 3.5 s that control messages took in the slice, and 0.8 more to recognize them.
- **Subscribing only to dialed services** was not built. The first dial of every other service would go to a dead or slow host.

## A returning egress was taken for a copy

An ingress skips a record that equals the last announced one, unless the egress was lost in between. It forgot a loss after 20 s, but kept the record.
An egress that was only cut off returns with the same incarnation and versions, so after a longer partition its listeners stayed offline until the next ticket.
A record now counts as a copy only for as long as a loss would be remembered. The tests had let the egress return at once.
