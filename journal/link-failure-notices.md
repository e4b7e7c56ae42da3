# How an ingress learns that a distant link failed

## Problem

Only the ingress may switch a circuit's path, and it has to do so with no controller alive. It sees its own
links. A path has two or three more that it cannot see. If the client is idle and the host is sending, no frame
from the ingress ever meets the dead link. The data gap may be 1 s, and link detection alone takes up to 0.72 s.

## Options

The counts are estimates for the reference network (3,700 access, 240 hosting and 60 transit routers, roughly
440,000 router pairs in use). Only the last option was built.

| Option | Cost | Why not |
|---|---|---|
| Probe every path in use | about 600,000 paths x 6 link crossings x 3 probes/s = 11 million frames/s | Many times the useful traffic. |
| Flood link failures through the core | one transit death: 59 origins x 12,000 links = 700,000 frames; every access link flap: 12,000 | A flapping site would load the whole network. |
| Bounce a notice when a frame meets a dead link | none while idle | Misses the idle client. |
| Bounce, and let the egress warn the ingress over the backup path | the egress needs the current backup, so each new backup costs a frame and an acknowledgment | Three mechanisms, and the egress gets path logic. This was the first design; it fell apart on a second failure before the egress has seen the new backup. |
| Watchers | one map insert per opening frame and hop | Chosen. |

## Decision

A frame that puts a circuit on a path (open, switch, the periodic digest) carries a flag. Each transit router adds
the path so far to a set on the outgoing link. When the link fails, the router sends one notice to each member of
the set and clears it. The set grows with the topology (at most ingresses x uplinks) and not with circuits, so
transit routers still hold nothing per circuit. Entries never expire: a stale one costs one needless notice.

Two fallbacks cover a lost notice: a frame that meets a dead link is bounced, and a stream that stalls makes its
ingress probe the path, which also finds black holes that no link reports. The egress has no failure handling at all.

A link is marked down after 620 ms of silence, but its connection stays open for 4 s and frames are still written
to it. A false alarm under CPU starvation then costs a path switch, and no handshake or lost frame.

## What the simulation corrected

- Backup paths carried no frame, so nobody watched them, and a dead backup was found only when it was needed. A backup
  that lives for 1 s now gets one watch frame.
- Any second path on a ticket counted as a backup. After a reroute the fallback could share a transit router with the
  new path, no real backup was requested, and the stream died with that router when no controller was alive
  (about 1 seed in 1,500). A backup must now be node-disjoint.
- A pair's digest travels on one path. If that one was a black hole, the egress expired idle circuits whose own paths
  were intact. The egress now asks for an inventory on each circuit's own path 10 s before it would expire it.
- An owner whose view lagged handed out a new backup through the router that had just died. The ingress found it
  broken but waited 10 s to ask again, because the owner's topology version changes only when a link comes up
  (1% of seeds). New backups are now probed at once, and a broken one is replaced after 500 ms.

## A current path needs renewal too

Seed 62026 of a sweep of 100,000 failed: a transit router crashed, no notice came for an idle circuit's current path, and the stream's own probe
found the failure after 2.03 s, against a limit of 2 s. No data was lost. The registration had probably been lost during earlier faults. Only backup paths
were renewed, on the wrong assumption that digests renew current ones; a digest takes only one path to each egress.
All of a ticket's paths are now renewed. That changes the seeds' draws, so a unit test is the regression test. 100,000 seeds then passed.
It adds about half again to the background renewals, which was not measured at full scale.
