# Listeners follow the feed's rule

[Routing](../docs/internals/listeners.md#records-of-listeners) has the rules. This entry has the choices.

## Problem

A ticket mixed three things: where a listener is, whether it is allowed, and how it ranks. The controller decided all three, and an ingress could only compare digests and tags.

- A status could name at most 32 live terminators. Past that, every change of a service made every ingress fetch its ticket at once, from several controllers.
- A drain, a failed health check or a new cost changed a tag, and so needed a new ticket too.
- An ingress merged five verdicts. If only a stale controller heard a listener, a second request had an informed one judge, disable and rank it.
- Each change made the controller rebuild the service's whole selection, to compute its digest.

## Results

Deterministic simulation, 1,000 listeners of one service at two egresses, two ingresses, and 50 restarts of one listener each (`TestChangeOfOneListenerAmongThousandSeldomRefetchesTicket`):

| | Before | Records |
|---|---|---|
| Tickets requested | 396 | 2 |

A change of precedence, cost or `disabled` now takes effect at an ingress that has only heard the status (`TestIngressRanksListenersBySettingsFromFeed`, which fails for all three before).
The existing 300 tests of the data plane passed unchanged, as did 700 further seeds each of `TestSimulation`, `TestPartialKnowledge` and the gray faults.
Removing the feed's judgment, the rule for a gap, or the refill of a partial ticket each fails a directed test.

`BenchmarkDataCenterFire`, one controller and 4,000 routers with three listeners a service. The three ran side by side on a saturated machine, three times, so only the columns of one run compare:

| | Before | Routers of v0.4.1 | Upgraded routers |
|---|---|---|---|
| Statuses in the fire; at the return | 279; 170 MB | 279; 259 MB | 299; 190 MB |
| CPU for the fire's statuses | 1.3, 1.7, 2.7 s | 1.2, 3.0, 2.7 s | 1.6, 3.1, 3.6 s |
| CPU to collect the fire's changes | 0.30, 0.44, 0.70 s | 0.15, 0.41, 0.44 s | 0.20, 0.39, 0.46 s |
| CPU for the return's tickets | 5.7, 13.4, 10.9 s | 6.7, 14.2, 12.0 s | 7.9, 15.0, 12.0 s |

So small services gain nothing, and a fire's statuses cost more. The benchmark asks for the same tickets whatever it is told, so it shows none of the saved requests.
The first version derived the old form for each connection, which made those statuses cost 5.5 times as much as before. The connections that are at the same position now share one.

**A cold start fetched tickets twice.** A controller answers a new subscription with its last 10 s of changes, and that status can pass the prefetch's reply. The ingress saw listeners that its empty ticket lacked, and asked again. It now waits for the reply, and ranks again only if a record has changed.
With 80 real routers, 200 services and 10,400 tickets to fetch, two runs each on shared cores:

| | v0.4.1 | Before | Now |
|---|---|---|---|
| Tickets sent | Not counted | 12,391, 13,785 | 10,599, 10,998 |
| Control bytes | 11.6, 10.2 MB | 12.0, 12.7 MB | 10.9, 11.3 MB |
| Routers' CPU | 3.3, 3.3 s | 3.7, 3.8 s | 4.1, 3.7 s |

That was first taken for the cause of runs with 220 routers that sent 69 to 155 MB, where v0.4.1 had sent 34. Those runs lacked CPU, and v0.4.1 sent 127 MB in another.
Late egresses are found lost or slow, every controller sends each of their records to every subscriber, and routers ask for tickets and routes, which makes them later still. Nothing bounds that loop yet. Slow verdicts are a new input to it.

## Options

Only the chosen ones were built.

**How an ingress learns that a listener is gone.**

| Option | Verdict |
|---|---|
| Tombstones at the controllers | A restarted controller has none, and each needs an expiry |
| One version for each egress in the ticket, with absence as withdrawal | A partial ticket, and a controller that is behind a grant, also omit listeners |
| **The request names what the ingress holds, and the answer relays each record** | One map lookup each. What the egress's reports lack is withdrawn at their version, so the controller keeps nothing. |

**Who ranks.** A rank from the controller is relative to that one answer, and merging two answers needed an offset. The ingress now ranks with the controller's own function.
Distances are kept by region and not by listener: two controllers measure slightly different round trips, which would split one rank into two and send all load to one half.

**When a partial ticket is replaced.** The order among equal listeners is a hash that the ingress can compute. So it knows whether an announced listener would be among its 16, which is true for one ingress in 60 with 1,000 listeners.
It does not ask after each loss, but when half are gone. The alternative, a filter for each connection at the controller, would need state for each ticket.

**Liveness has no version.** A dead egress authors nothing, so that part of a record is the controller's. A reply that an announcement has overtaken is asked for again, as before.

**The digest of heard routers stays.** It says which controller may know more, and versions do not. Asking all five after each incomplete answer would multiply the requests of a fire.

## Cost

- An announced record has about 35 bytes where a tag had 8, but only changed ones are sent. Over 64 records of one service in one status still cause a ticket.
- A stolen router learns which router hosts which service, and can confirm a guess of the target.
- If the feed has a gap and cannot judge a listener that only a stale controller hears, the ingress drops it while an informed controller answers. That controller used to judge it.
- The verdicts, tags and digests remain for one release, in two files named `previous_release.go`. While controllers of v0.4.1 run, each of their announcements makes an upgraded ingress fetch the ticket.
- A ticket still sorts all listeners of its service, and the first after a change rebuilds the selection. A dial to one named listener must not take that path.
