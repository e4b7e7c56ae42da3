# A rolled-back disk forked the log

**Problem.** With c4 and c5 down, c1 to c3 acknowledged a delete. Everything restarted, c3 from a copy a few seconds old, and c3 to c5
committed another write at the same index and term. Status showed five healthy voters whose linearizable reads differed.
A restarted member voted after 2 s in which nobody objected, and the routers had lost the counter that would have objected.

**Why the checks missed it.** The simulation restored a disk only if a witness held a later counter, and its router never restarted. That
precondition was the design's own assumption, so the simulation could only confirm it. Nothing compared the members' final states either.

## Who may vouch

| Option | Result |
|---|---|
| Routers save counters twice a second | Rejected on paper. It costs every router an fsync at that rate, and a router that lost power still cannot know whether the member stopped with it |
| Any witness that does not object | The v0.2.0 rule |
| A witness whose counter is within a second of the disk's end | Not enough: a witness that stopped when the copy was taken matches exactly |
| That, and the witness has run ever since | Chosen. The counter for vouching is kept in memory only |

Routers still save the greatest counter, and now also when a control connection ends. It can only object.

The disk stores the counter that was durable a second before each batch, so the comparison needs no clock. Only counters that were written as a
voter count. Otherwise a witness that starts late hears the old disk itself, and vouches for it at its next restart.

**Wrong guess:** that hearing a majority of peers is enough. It includes a holder of the write, but that holder may have saved no later counter,
and nothing made the election wait for it. The member now refuses candidates whose logs are behind a peer's, and spends its vote in the peers' term.

**Wrong guess:** that a first life needs no special case. A member that crashed just after the first election had told no follower a voting
counter, and a test with real connections waited for ever. A disk that has never run now counts as voting from the start.

**Cost.** After a power loss of all controllers and all routers, three of five no longer write by themselves. Four do, or `cluster trust-disk`.

## Comparing histories

A hash at one index compares only members at that index, and a member that returns after a fork is far behind a compacted log. A ring of recent
hashes has the same limit. Histories can part only where a leader starts, so each member keeps the hash at the first entry and the first proposal of
each term, for 4,096 checkpoints. The first entry alone is not enough: it is empty, and equal under two leaders of one term.

Members of v0.2.0 have snapshots at different indexes and no hash. The leader starts one with an entry that v0.2.0 reads as an abort.
A rolling upgrade of five controllers with 420,000 identities and a version 1 snapshot refused 0 of 190 writes.

A mismatch used to fence the member that was behind, and told the operator to empty it. That member held the acknowledged write.

## The simulation

It now restores any copy, restarts routers, and has two directed faults: the sequence above, and a copy of a recovery's sole voter. The exclusion of
that copy is gone. The exclusion of wall-clock steps without routers has shrunk to a sole voter and a cluster of two, which have no second clock.
It still skips the three rollbacks that `docs/internals/consensus.md` lists as limits.

Each safeguard was removed by itself, with 1,000 seeds.

| Removed | Failed seeds | Scripted test |
|---|---|---|
| The need for a vouching witness | 82, of which 60 broke the committed prefix | `TestBareMajorityAfterRestartNeedsAWitness` |
| That need for a sole voter only | 8 | |
| The one-second limit of a witness | 0 | `TestBareMajorityAfterRestartNeedsAWitness` |
| The peers' logs as a bound on votes | 1 | `TestOldDiskDoesNotElectALogBehindAPeers` |
| The spent vote | 0 | `TestRestartedMemberSpendsTheVoteThatItMayHaveLost` |
| The second wall clock of a cold start | 0 | `TestColdStartWaitsForAThirdWallClock` |
| The hash comparison | not run | `TestDivergedHistoriesStopWritesUntilARecovery` |

A sweep of 30,000 seeds from 10001 failed one, and that was an older fault. In seed 18708 a recovery ended inside a tick, which went on to send the
new epoch before it was durable. The coordinator crashed, and every member followed an epoch that had no voter. The existing test of that rule looked
at what routers are told, and not at peers.
With the fix, the same 30,000 seeds pass: 1.5 million acknowledged writes and 39,973 old disks, of which 25,971 had no router to object.
