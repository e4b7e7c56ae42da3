# A direct link needs a committed key

## Problem

A cut-off router accepted any router certificate whose deletion it had not heard of. A replaced key causes no denial, and a restore forgot the deletions
([the earlier entry](bugs/deleted-router-opens-direct-link.md)). `TestCutOffSiteLinksOnlyCommittedKeys` shows the first on real processes.

## Options

| Option | Why or why not |
|---|---|
| The region's keys in `RouterConfig` | A configuration is sent whole. One enrollment in a region of 13,000 routers would send 13,000 lists of over 200 KB from each controller. Not built. |
| **The key in the router's record of the [feed](../docs/internals/feed.md)** | One enrollment sends one record. Saving, restores and recoveries need no new code. |
| The same, with a check of the region | Built and removed. It costs a string for each record and protects nothing, since routers of any region reach each other through transit routers. |

The record has 16 bytes of the key. With 8, the holder of a stolen intermediate CA would need about 2^49 keys to match one of 40,000 routers.

## Cost

18 bytes for each edge router in a snapshot of the feed: 72 KB with 4,000 routers, and 720 KB with 40,000. A replaced key is a loss, so routers save it at once.
A first enrollment is saved within 30 s, so a router that crashes in that time and restarts cut off refuses the new one.

A controller of v0.4.1 sends no feed. While one is ahead of the replica, the old rule applies, so that the routers which it enrolls can link. The remembered deletions stay for that case.

## An egress and diverged histories

Each `Access` that a router sends now has the hash of its service's name. I expected that alone to fix `TestDivergedPermissionKeepsNoStreamAtEgress`, and the stream still lasted 71 s:
the other history had never granted the access, so it announced no loss, and the egress never asked. A router now checks everything again when a diverged history replaces its replica.
With that, the simulated stream ends even if the controller ignores the hash, so `TestAccessToOtherServiceWithSameIDIsDenied` covers the hash by itself.
