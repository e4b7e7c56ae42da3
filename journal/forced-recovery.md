# Forced recovery

**Problem.** Two survivors must continue without their majority, online, and a crash at any step must leave a cluster that works or can
be recovered again.

| Option | Why or why not |
|---|---|
| All survivors become voters at once | Not built. If one restarts or loses its disk before it has switched, the new epoch has no quorum. |
| Write a snapshot at the new index first | Not built. The time grows with the configuration, and every survivor has to copy it. |
| **One sole voter; the adopted tail and the epoch in one log record** | Chosen. The others follow by the ordinary rejoin, copying a few entries. On loopback the second survivor was a voter 0.9 s after the switch. |

The cost is that writes of that first second are on one disk. Their replies say `region_durable: false` unless another region has them.

A survivor can learn of the epoch from a router before it hears its peer, and must not fence itself then. The survivors' IDs are
therefore part of the epoch's signed ID.

**Found by simulation.** The new epoch reached routers while its write was still failing on a full disk. After a crash no controller
held it, yet routers fenced every member with it (seeds 61, 888 and 2019). The epoch is now withheld until it is durable.
