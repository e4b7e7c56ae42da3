# A candidate has its votes confirmed

**Problem.** A member that voted, and was restored from a copy before the election ended, forgot its vote. Its witnesses could all be in the earlier term, because the
candidate's other requests were still in transit. [The earlier entry](restarted-witnesses.md#a-forgotten-vote) has the schedule, and six options that each needed a clock, a stored field or a field that v0.4.1 does not send.

**Cause.** The candidate counted votes that had never existed at the same time. The witness rule assumes that they did: it finds a term only if a majority is in it when the member restarts.

**Rule.** The candidate collects the grants of one majority, asks exactly those voters again, and passes only their second grants to Raft. It is the double collect of snapshot algorithms.
All first grants precede all second requests, so the majority was in the term at one instant. A member that is restored before its second grant cannot give it. One that is restored after it has a witness in that term.

The second request is an ordinary `MsgVote`, which Raft grants again without a sync. Messages are never duplicated, so the second reply needs no number. There is no new field, no stored state and no clock.

## Wrong guesses

| Guess | Why it fails |
|---|---|
| A plain repeat of the request is enough | A voter that has forgotten its vote grants the repeat as a new one. With two restores, it can first have testified to the earlier term. The repeat is therefore marked, and answered only by a member that still holds that vote. A v0.4.1 voter ignores the mark, so beside it the rule covers one restore in an election, and its own campaigns are as before |
| Any voter that has granted twice may count | A late voter's two grants can both follow another's restore. The set is fixed at the first majority. If one of it dies within that round trip, the election times out |
| Three voters need it too | The one peer grants its vote while the candidate holds its own. They skip it |

## The seeded simulation

No seed had drawn this loss, because it needs a vote, a restore and a delayed request within a second. A new fault arranges those three at a random moment among the others.
Of seeds 1 to 4,000, 179 lost a vote. Without the confirmation 48 failed: 27 by a forked history, 2 by a stale read and 19 by a cluster that never became whole. With it none failed.

## Cost, and a split vote that it exposed

Time from a silent death of the leader to the next acknowledged write, in the simulation, at round trips of 3 to 70 ms. The first two columns have 200 seeds, the others 1,000.

| Median / longest, in ms | Before | Confirmation alone | Yielding alone | Both |
|---|---|---|---|---|
| Five voters | 1,435 / 1,923 | 1,491 / 2,301 | 1,421 / 2,005 | 1,485 / 2,047 |
| Five voters, two die | 1,628 / 2,999 | 1,716 / 2,354 | 1,632 / 2,232 | 1,732 / 2,317 |
| Three voters | 1,679 / **3,785** | 1,679 / **3,785** | 1,656 / 2,150 | 1,656 / 2,150 |

The confirmation costs 60 to 100 ms. The measurement also showed that over 1% of the elections among three voters took more than 3 s, with or without it. Two members that time out within a round trip
grant each other's pre-vote, both vote for themselves, and wait another 1 to 2 s. A member now postpones its campaign by 250 to 500 ms when it sees a pre-vote that it would grant, and of two pre-candidates the greater Raft ID yields.
That only delays campaigns, so it cannot affect safety. A shorter timeout after a split was rejected by reading: at a 40 ms round trip, about a third of the repeats would split again.
