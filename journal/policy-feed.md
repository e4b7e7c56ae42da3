# Routers replicate the inputs of a decision

[The feed's page](../docs/internals/feed.md) has the rules. This entry has the choices. At first the replica only took access away. [A later entry](routers-decide.md) has the switch to deciding from it.

## Problem

Routers cached answers, so a controller had to tell them which answers an edit had ended. It expanded the edit into pairs of identities and services, inside the apply loop.

- One narrowing edit stalled all writes for 0.7 s among 300,000 identities, and for 6.8 s among 3 million.
- The expansion had seven limits. Past them, a controller that had missed the edit [brought access back](bugs/denials-are-truncated.md).
- An ingress remembered a denial for each device and dropped service. 150 deleted services and 1,000 devices took 86 MiB, and filled its table.

Three earlier fixes had each raised a limit. The input is far smaller than its expansion: that narrowing edit is 70 bytes.

## Results

Real processes on four shared cores, one run each, with 300,000 identities, 10,000 policies and 50 routers:

| 20 narrowing edits, five a second | v0.4.1 | Feed |
|---|---|---|
| An edit, p50 and most | 4,047 and 6,981 ms; 6 failed | 8 and 14 ms |
| Other writes | 15 of 44 failed | none failed; at most 21 ms |
| A revocation among them | 7.7 s | under 0.1 s |
| CPU of the controller; of all routers | 11.9 s; 4.8 s | 1.1 s; 2.1 s |
| The same, with only four edits of one service a second | 0.9 s; 1.7 s | 0.9 s; 2.0 s |

Among 3 million identities, with 10 routers, one such edit took 4 ms. Fifty at 100 a second took at most 17 ms each, and a revocation among them under 0.1 s.
The 150 deletions now grow the ingress by 13 to 15 MiB.

| Benchmarks of `internal/feed` | 1,000 policies, 5,000 services, 4,000 routers | 100,000 policies and services |
|---|---|---|
| A snapshot | 262 KB | 6.3 MB |
| A replica's heap | 1.3 MB | 54 MB |
| A narrowing edit, through store, notice and replica | | 70 bytes, 72 to 164 µs |
| One decision | | 0.2 µs, no allocation |

A warm connect makes about seven decisions if its answers predate the last loss, and otherwise none. That was not measured from end to end. None of these runs had more than 55 real routers.

## Options

Only the chosen ones were built, unless the text says otherwise.

**What the feed says about an identity.**

| Option | Verdict |
|---|---|
| Every identity at every router | 255 MB at 3 million, and a stolen router has the directory |
| Only the IDs of changed identities | A survivor's record is then invalid, so the router must refuse a device that the edit has left allowed |
| The whole new record | Exact. But relabeling 300,000 identities sends about 9 MB to each router, and is a directory again. It was drafted, with a fallback to bare ranges above 4,096 identities. |
| **The difference, with the identities that share it as ranges** | Exact, and one representation for all sizes. Relabeling 20,000 takes under 100 bytes. The router needs a base record, which every allow carries. |

**Push or pull.** A status that only names an index costs a round trip before a router knows of an edit, and a fire can start in it. Pushing everything from five controllers multiplies an import by five, with no flow control.
So small edits are pushed, large ones pulled, and the first status always names what was lost.

**Pages of a state that changes.** A controller could pin a snapshot for each transfer. It would then hold old states for thousands of slow routers, and a fire would restart them all.
The scan instead reads whatever is current, and then repeats the changes since its start. The request holds the whole position, and a digest checks the result.

**A large edit whose pages never arrive.** Refusing every older answer would stop all logins at a survivor. Because policies only grant, it is enough to treat the named records as absent: the deletion of one policy then suspects only what needed it.
A suspicion closes nothing. A superset of 128 ranges can cover most of a fleet, and ending those streams would break P5 for devices that lost nothing.

**Pacing.** Refusals with backoff would make 40,000 routers poll. A refusal instead reserves a time, so each page costs at most two requests.

**An egress that has never seen the client.** The pairs needed no record, and the feed does. Attaching it to every open costs bytes on each connect, and attaching it whenever the ingress lacks quorum costs them in a fire.
Refusing would take away access that the edit left. So the egress asks the ingress, only if no controller answers and the claim predates a loss.

## What went wrong

- **The first replica took 3.1 MB** at the reference size, and 98 MB with 100,000 policies. It kept the decoded messages, and the index of attributes had 262,144 buckets, nearly one page for each attribute. The simulator holds 4,000 replicas, so that was 12 GB. Compact rows, shared lists of attributes and 16,384 buckets halved it.
- **Each loss saved the replica and scanned the ingress's tickets.** Four edits a second raised the CPU of 50 routers from 1.7 to 6.9 s in 6 s, on a busy machine. An open now checks its own listener, and edits write at most 8 KiB a second. The file matters only when informed controllers vanish, so that event saves at once.
- **A record from ahead of the replica cannot be used yet.** With the policies of one index and the attributes of a later one, `Check` can deny what both states allow. Each identity has two slots. The model test found that the second must prefer a later epoch to an earlier index.
- **An egress asks about an access once,** so the record of an old stream's client expired. Its sweep now retains it.
- **An older bug:** seed 1467 of `TestPolicyEdits` showed an egress that held an open for a check, lost the listener, and delivered the open 62 s later when the host bound again.

## How it is checked

`TestReplicaAgreesWithCommittedStates` drives a replica against real stores, and passed 20,000 seeds. In the data plane's simulation an oracle, which shares no code with `Check`, knows every committed state.
A second checker compares the replica with each circuit and refusal of the old path. In 1,400 further seeds of `TestPolicyEdits` both allowed 84,052 ends of circuits. The replica was behind the answer for 282, and had a gap for 1,014. No disagreement was unexplained.

The oracle asks for one state for each end of a circuit, and not one for both, because a session and a ticket come from different indexes.

| Mutation | Model, 600 seeds | Simulation, 60 seeds | Directed tests |
|---|---|---|---|
| The router ignores the feed | | oracle | 6 |
| `Check` skips `use_router` | | oracle, comparison | |
| `all_of` acts as `any_of` | fails | oracle, comparison | |
| Removed attributes are not applied | fails | comparison | 1 |
| Added attributes are not applied | fails | comparison | 5 |
| A record is used before its index | fails | comparison | |
| Announced losses are ignored | fails | | 3 |
| Lost changes survive a recovery | fails | | |
| A gap is ignored | fails | | |
| The digest is not checked | | | 2 |
| A controller that is ahead renews the lease | | | 1 |
| The egress never asks its ingress; no sweep; no record from a token | | | 1 each |

The seeded simulation alone misses half of these, as it did [earlier removals](connect-path-size.md).

## Cost

A stolen router [reveals the rules](../docs/security.md#what-a-stolen-router-reveals). A router of v0.4.1 hears of at most 16,384 removed permissions from an upgraded controller.

## What independent tests found

Real clusters of five controllers were edited while one controller was cut off, and the other four were then killed. Ten pairs of a client and a service lost or kept a dial, bind or `use_router` permission in different ways.
The feed gave the right answer for each, also after a crash of the ingress. So it did after a forced recovery and a restore that undid grants and revocations, and with an old, foreign or missing `router-feed`. A corrupt file stops the router with a clear error, as `router-state` does.

| Find | Cause | Fix |
|---|---|---|
| Routers of v0.4.1 beside upgraded controllers let three revoked clients back in. With v0.4.1 alone they let in none. | The pairs had been deleted, and only the order of the upgrade protected those routers. A fleet takes days to upgrade. | The status loop compares two snapshots at most twice a second, in 2^19 steps, and only while such routers connect. Among 300,000 identities a search took 12 to 56 ms. The sets for over 16,384 pairs were not restored: their search takes seconds. |
| A suspected host lost all streams within 3 minutes | The survivor's allow of a renewed bind became `PERMISSION_DENIED`, which withdraws the listener | It becomes `STALE_REPLICA` |
| One new dial of a suspected client reset its other streams | The egress answered with `Denied`, which covers the whole access | The egress drops only the opens. That dial then ends at its timeout. |

No test had kept a stream open through a suspicion. An edit of 5,000 identities in 5,000 ways did make a survivor refuse new dials that the edit had left allowed, as the rules permit.
The unexcused `LEASE_EXPIRED` of `stale-minority` predate the feed. They fall in the 2 s around the majority's return: with two seeds v0.4.1 had 30 and 17 (a void run), and this release 19 and 50.
In four cold starts of 200 routers and three controllers on four busy cores, 230, 21, 0 and 5 dials failed, and with v0.4.1 6, 30, 2 and 67. The first was not explained, and did not recur.
