# One voter in each region

**Problem.** With three of five controllers in one region, its loss ends quorum, and every login at minute 10 unless a person runs a recovery. A longer lease breaks P4, and an automatic
recovery breaks P1, because survivors cannot tell a dead majority from a partitioned one. If the east has only one of three voters, neither is needed.

**Decision.** With `voter_placement: per_region` the leader keeps one voter in each region, with Raft's learners and single changes. Learners already served under the lease and forwarded writes.

[Which voters are demoted](voter-demotion.md) and [the sole voter's second disk](bugs/sole-voter-acknowledged-from-one-disk.md) have changed since.

## How many voters

| Option | Result |
|---|---|
| As many as leave every region below half: 2+2+1 keeps five, and 4+2+1 gets five | It tolerates any two controllers at once. But single changes between three and five voters pass through 2+1+1, where one region's loss ends quorum, and every dead voter starts such a change. Rejected by reading |
| The same with joint consensus | It has no such state, but needs a new kind of log entry and a second majority in every rule of `core`. Rejected |
| One in each region | No change gives a region a second voter. 2+2+1 gets three voters, so it should stay with `all`, and status advises `per_region` only where a region is critical. Chosen |

Four regions get four voters. They survive one region at a time, and two in a row because the first is demoted. Seven controllers only add standbys.

## Demote first

The usual order, to add the replacement and then remove the dead voter, gives the east two of four voters for one commit, and a fire then ends quorum. Demoting first passes through two voters,
both of which were needed anyway. `TestFireDuringAReplacementKeepsQuorum` sets the fire at 60 moments of the replacement.

A dead voter with no standby is demoted too, so that either survivor can restart without `trust-disk`. That has a cost: if a survivor then dies, the east's return does not restore quorum,
and if a survivor loses its disk, only a recovery does. The seeded simulation needed that recovery in 98 of 1,500 runs.

## Restarts

The rule for a restarted disk counted a majority of the controllers. Beside standbys that is unsafe: three current controllers of the east say nothing about what the other two have committed, and a copy
from before the demotions followed a deposed leader (`TestStandbysAreNoWitnesses`). It is also too strict, because after the fire it needs three peers.

A member now needs all voters but one, each current. A voter is itself the one, and a standby can spare another. Dead voters are demoted within seconds, so a rule for a majority of them would add little.

| Wrong guess | What showed it |
|---|---|
| A current peer's membership is the latest | Its log can hold a promotion that the restarted member and the promoted one have committed. Peers report the voters of uncommitted memberships too (`TestUncommittedPromotionNamesAVoter`) |
| A later membership with fewer voters is harmless | A sole voter can add others alone. A peer that holds such a membership names no voters. Found by reading |
| It is enough to have heard the other voters, current or not | Two old disks of three voters could have promoted a standby that alone holds later writes. Found by reading |

Both tests lose an acknowledged write without their rule.

## What the seeded simulation found

`TestSeedsWithStandbys` draws 3+1+1, 2+2+1, four regions and 4+2+1, switches the placement, moves and removes controllers, and burns regions, half of them just as a change enters a log.

| Seeds | Cause | Fix |
|---|---|---|
| 152, 1023, 1437 | A voter that had missed its demotion counted a reachable majority, and refused a recovery for ever. No leader was left to tell it, and its peer had compacted the entry | It asks the peer with the latest membership |
| 1219, 1560, 2022 | A controller that had been deleted had the region "", so its own region counted as a second one for `region_durable`. This was possible with `all` too, but the removed controller had always been alone in its region | It keeps its last region |

The first measurement of a failover among three voters also exposed [split votes](confirmed-votes.md#cost-and-a-split-vote-that-it-exposed) that took 3.8 s.

## What an independent test found

| Find | Cause | Fix |
|---|---|---|
| With one of two voters on an old disk, status said to start controllers that all ran, or to trust that disk | The advice for a copy with an old membership came first, whatever the others knew. A disk that has lost its Raft ID cannot be trusted | It applies only while no current peer is reachable, or the copy still votes and a controller is down. Otherwise status names the recovery |
| Status said that starting standbys "loses nothing", as if it restored quorum | The advice counted every unreachable controller | It names the voters |
| A voter that had missed its demotion listed itself as a voter, so its advice counted a majority that did not exist | Only the recovery asked the later membership | Status asks too |
| `TestDemotedVoterDoesNotRefuseARecovery` passed without its fix | The survivor still led when the demoted voter returned, and sent it a snapshot | The voter returns 5 s later |
| A recovery or restore on the three controllers of one region left a sole voter beside two standbys. One disk acknowledged each write, and its loss ended quorum | No region ever got a second voter | None: the runbook says to use `all` meanwhile. "Let standbys vote while their region has every voter" promoted them, and passed 3,000 seeds. But as the others rejoin, that region keeps half of the voters or more for some seconds while status looks healthy, and `TestPromises/standbys` failed in both of two runs. It was removed |

**The 5 s before a demotion stay.** A paused voter is demoted like a dead one, and on real processes voted again within 1 s of its return. While it is away, quorum needs both others with or without the demotion.
So the timeout decides only between two second faults. A short one needs a recovery if another voter is lost for good during that absence. A long one needs `trust-disk` if a survivor restarts
before the timeout ends, or else logins stop. Restarts are the more frequent fault, and most likely just after a fire, when the survivors take over the load. This was judged by reading.

## The unattended fire

`scenarios/unattended-fire.yaml` ran once in full, at scale 0.01 on three shared cores, of which it used 1.4. None of 27,638 logins failed in the 25.5 minutes after the fire, nor any of 229,295 connects.
Writes resumed 1.77 s after the leader's death. In the consensus simulation, 100 such fires stopped writes for 1.59 s at the median, and for 2.0 s at most.

At that scale the scenario's own writes are 5 s apart, so the first version of the check would have measured their gaps. A fault with `kills_leader` now adds a write every 50 ms.
