# Deterministic simulation of consensus

**Problem.** The faults that break P1, P2 and P4 come in combinations, and two of the limits are 10 minutes long.

**Determinism.** `etcd/raft` draws election timeouts from `crypto/rand`. The core therefore ticks followers with `TickQuiesced` and
calls `Campaign` from its own seeded timer.

**Cost.** Ticking five members through 25 minutes was estimated at 0.2 s a run. A run instead has 40 s of faults, and gets its minutes
from suspending all machines, which costs no events. It takes 23 ms of CPU.

The simulation replaces the goroutine driver, TLS and the file format, so it cannot find their bugs. Tests with real connections and
a file system that drops unsynced writes cover those.

## Sweeps

| Seeds | Failed | Cause |
|---|---|---|
| 5,000 | 15 | Those examined: an epoch announced before it was durable; no age although the time was known; cold starts from too few wall clocks |
| 20,000 | 25 | Those examined: routers not asked for the time; serving before routers could object; three errors of the harness |
| 15,000 | 2 | Wall clocks queued during a suspend |
| 4,000 | 1 | The harness counted a damaged member as intact |
| 100,000 | 2 | Seed 70455: a ReadIndex of the old epoch blocked every renewal after a recovery. Seed 29203: see below |
| 100,000, same seeds | 0 | 5.3 million acknowledged writes, 52,415 recoveries, 160,989 empty or old disks |
| 100,000 from seed 200001 | 0 | After the refusal timeout was shortened. 12.6 minutes on 4 cores |

Seed 29203 restored a disk from the moment when its member was a recovery's sole voter, cut it off from both peers, and had no router
that kept counters. The member ran as a cluster of one. No witness was reachable, and such a start looks exactly like an honest restart
just after a recovery, so this was not fixed. It is listed among the limits, and the simulation restores such a copy only when a router
is a witness. The cold start from one or two wall clocks is excluded in the same way (see `cluster-time.md`).

## Removing each safeguard

Each was removed by itself in a scratch copy, with 200 seeds.

| Removed | Caught by (seeds) |
|---|---|
| Waiting for the fsync before acknowledging | P1 durable majority (16) |
| The fsync call itself | Outside the simulation: `TestWrittenDataSurvivesPowerLoss`, `TestAcknowledgedWritesSurvivePowerLossOfAllMembers` and three more |
| The quorum check before a write | P1 no quorum (6), P1 exactly once (3) |
| The same, and answering `NO_QUORUM` on a timeout | P1 refused write (161), P1 exactly once (3) |
| The lease | P4 login (15) |
| The 20-minute cap | P4 dial (4), P4 cluster time (24) |
| The disk counter | P2 monotonic index (9), P2 linearizable read (1) |
| The counter's gap at each start | P2 monotonic index (6), P2 linearizable read (1) |
| Syncing the commit index before publishing | P2 monotonic index (16), P2 linearizable read (1) |
| Keeping the age across a restart | P4 age (53) |
| Applying before renewing | P4 age (37), P4 login (4) |
| The request table | P1 exactly once (179), P1 outcome (4) |
| Adopting the uncommitted tail in a recovery | P1 recovery (1) |

**The checkers were too weak at first.** Acknowledging before the fsync passed all 200 seeds, because an end-to-end check needs a crash
within the window. The quorum check and the commit-index sync were caught in only 3 and 2 seeds, and indirectly. Three direct checkers
were added: a majority of disks holds each write when it is acknowledged; a write that arrives without quorum is refused; and a restart
replays at least the index that was served.
