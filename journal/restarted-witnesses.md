# A restarted disk is no witness

**Problem.** A restarted member voted once it had heard three of the other four, whoever they were. If A, B and C acknowledge a write, C stays off, and A and B
return with older copies, each counts the other as a witness, and the four elect a log without the write. A copy of a cluster of one likewise led alone, because nothing
on its disk names the later members. [The earlier entry](bugs/old-disk-in-bare-majority.md) called both unfixable. Its proof assumed that four of five must resume
unattended, which was a sentence in the operations guide and no promise, and it overlooked that `credentials.pem` lies outside the data directory.

**Rule.** A peer is a witness only if it has renewed its lease since its own start. A restarted member votes if such peers meet every majority, if it has heard every member,
or if the operator vouches. Each vote until the first renewal is checked too. Before, a vote
only asked whether any peer was ahead, so the bound from a holder vanished when that holder came back empty.

**The membership record.** Each controller writes the Raft IDs of the members to its credentials file after the log has synced them, and the leader promotes no learner before its own record is durable.

## Options

| Option | Result |
|---|---|
| Record the disk counter in the credentials file | It would prove a copy, and the member would give up its Raft ID. A sole controller that was restored on purpose would then need a forced recovery. The members only make it wait, and `trust-disk` ends that. Rejected |
| Record controller IDs | An emptied member is removed and added again under the same ID, so a copy from between the two steps would pass. Raft IDs have a generation |
| Count only a peer's `quorum` flag | It lasts 2 s. With one member dead, a restart that takes longer leaves the running three with a leader, so it usually works, but it fails for a moment at each election. A new flag costs one field. `quorum` still counts, for v0.4.1 peers |
| Count a vouched peer as a witness | It saves no command: with an odd number of members, enough witnesses are already a majority, which elects and renews |
| Keep the last counter in `/run`, so that a restart within one boot proves itself | It would make most restarts free, but a virtual machine that is reverted with its memory would pass, which today does not. Rejected |
| Refuse promotions while the credentials file is read-only | It would stop every replacement of a controller whose file is a mounted secret. Such a controller has no storage outside its data directory, so this is a stated limit |

## What the simulation found

It now restores any number of disks while a majority stays intact, bootstraps 15% of its runs as a cluster of one and later restores that copy in isolation,
and has an honest operator run `trust-disk`. With the old count of witnesses and no record, 74 of 1,000 seeds failed, 56 of them by a forked history. With the new rule, seeds 1 to 3,000 passed at once,
and six of the next 20,000 failed, none by losing a write:

| Seeds | Cause | Fix |
|---|---|---|
| 13719, 17424 | A member known only from a signed statement had the region "", which counted as a second region for `region_durable` | Its region is unknown |
| 19397 | A router's report moved an old copy into a new epoch before its counter was compared, so the copy served an older index | Compare first |
| 11210 | A sole voter asked a learner for entries that the learner had compacted | Ask from the last entry known to be committed |
| 16204, 22939 | Members waited for a deleted learner, which they no longer accept as a peer | A deleted learner never votes, so nobody waits for it |

After these fixes, seeds 1 to 23,000 pass. They drew two unwitnessed old disks 6,328 times, and a copy of a cluster of one 2,341 times.

A later run found a variant of 19397, as seed 1262 of 6,000: the old copy learned the epoch from a peer, and the router's objection came too late to count. Until it rejoins, a member now compares with the counter at its start.

## Cost

With one of five dead, two restarts at once need `trust-disk` on one machine, and a power loss on three. A new cluster needs every controller for its first write.
One restart at a time needs nothing, as before. Status computes the least number of commands, and prints each with the real data directory.

## Advice without quorum

Status had no `Next` line without quorum, the console told the operator to wait for an election beside unverified disks, and no log said that logins had stopped.
Three places each had their own idea of the state. One function, `advice.RestoreQuorum`, now sorts the members by what keeps them from voting. A controller applies it to its own view
for its log, and a client to the merged views, so that it never suggests a recovery beside members that answer it.

## A forgotten acknowledgement

The first version let a member vote for any log that covered those of three current peers. That left a case which was found by reading, and which no seed drew. A acknowledges a write, is restored from a copy,
and hears B, C and D, which lack the write. The leader, which A does not hear, then reaches B, counts A's old acknowledgement, and confirms the write. With the leader and B gone, A, C and D elect a log without it.
`TestForgottenAcknowledgementLosesNoWrite` scripts that, and the write was lost.

The first guess was that this needs crash vectors (Michael et al., "Recovering Shared Objects Without Stable Storage"). It does not. Three current peers of five are a majority themselves, so they never need A's vote.
They now only let A follow a leader, and A votes once it has caught up with one. If that is the old leader, it shows A the lost counter. A new one was elected without A, so with B or the old leader.

The cost is `trust-disk` in three more cases: a second controller fails between A's start and its catching up, one of the three cannot write to its disk, or one of four members is down.

## A forgotten vote

This loss was found by reading, and `TestRestoreDuringAnElectionViolatesNoSafety` scripts it. [Confirmed votes](confirmed-votes.md) closed it. L leads term 3. A votes for X in term 4, and X's request to B is delayed.
A is restored from a copy, and hears L, B and C, which are current and in term 3. It follows L. B then gets the request, and X wins with A's lost vote. Two violations follow:

- L, A and C elect C in term 4, which then has two leaders.
- L, A and C acknowledge a write in term 3 that X lacks. When the network healed and L was stopped, the checker "P1 committed prefix" reported another history.

The second needs no second vote: A has forgotten its promise to reject term 3. With an intact disk the same schedule shows neither.
The test fits the restore into an election of 0.9 s, with X cut off from A, L and C, and with no router that has heard A's last counter.

These options were judged by reading, and none of them was built:

| Option | Result |
|---|---|
| Grant no vote in a term that the member or its witnesses had reached at verification | `acceptDisk` already does that. No witness has reached term 4 |
| Grant no vote in the next term either | It stops only the first violation, and only if X is one term ahead |
| Report in `Status` the greatest term of a granted pre-vote or of a leadership transfer, and start there | A witness of five has granted one, so it needs no clock. That term must survive the witness's own restart, which adds a sync to each pre-vote and a stored field. A failed pre-vote makes a later restart depose the leader |
| A candidate drops votes that arrive 2 s after its request, and a member that has not heard every peer uses only testimony from 2 s after its start | Each restart beside a dead member takes 2 s longer, a `Status` must prove when it was sent, and safety depends on a clock that a suspended machine stops |
| Crash vectors: a vote names the processes that its sender has heard, and the candidate drops the votes of earlier ones | It needs no clock, but a new field in every vote, which v0.4.1 peers do not send |
| Always wait for every member | Every restart beside a dead member needs `trust-disk` |
