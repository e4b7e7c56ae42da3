# Deterministic simulation of circuit ownership

## Problem

The ownership rules were model-checked for one circuit, without a second egress, an ingress restart, stream resumption or clock skew, and the
model is not the code. Real-process scenarios take minutes and meet few interleavings.

## Design

`internal/router/ownership/simulation` runs the real `Ingress`, `Egress`, controller `circuit.Table`, tickets and streams on one goroutine.
Links, control connections, the gateway's routing and the SDK's dialer are models, because the real ones own goroutines and sockets. `testing/synctest` could have
run those too, but it does not fix the order of goroutines, so a seed would not reproduce a run.

A run has 2 to 5 controllers, 4 edge and 4 transit routers, two hosts on two egresses and 4 to 15 streams. For 45 s it draws from a random subset of 17 kinds of fault,
with frame loss, late copies of opening frames, shed requests and 2 s of clock skew each way. It checks throughout that a circuit has one owner and opens
at most once, that `REJECTED` delivered nothing, and that bytes arrive exactly once. In a fifth of the runs only the control plane fails, and data must arrive within 100 ms.
60 s after the last fault all tables must agree. Then one more fault tests the backup paths or the idle circuits.

## Bugs found

| Rate | Bug | Fix |
|---|---|---|
| 4 in 6,000 seeds | A ticket's fallback path counted as a backup although it shared a transit router with the current path. | A backup must be node-disjoint. |
| About 1% | An owner with a stale view supplied a backup through the router that had just died. The next request waited 10 s. | Probe a new backup at once, and retry soon after any accepted ticket. |
| 3 in 100,000, one of them traced | The frame that registers a backup path with its transit routers was sent once. If it was lost, the path's failure went unreported. | Register with a probe, and count a path as watched only once the egress answers. |
| 1 in 100,000 | A transit router forgets a registration when it sends its notice. If the notice was lost, the ingress believed for good that the backup was watched. | Renew the registration every 40 s. That is one probe for each distinct backup path, and its cost at full scale is not measured. |

With all four fixes, 100,000 seeds passed in 204 s on 4 cores. They made 1.56 million dials, 679,000 takeovers, 1.05 million path switches and 101,000 router restarts,
and rejected 12,875 commands from replaced owners.

One wrong guess: the first convergence check required one circuit for each stream, and failed 34 of 6,000 seeds. If the host's answer on a new circuit is lost
and the stream falls idle, both ends keep both circuits until the next byte. That is bounded and consistent, so the check now compares the tables with the circuits that clients hold.
The idle-circuit check made the same mistake in 2 of 100,000 seeds: a stream that loses one of its two circuits closes the other when it resumes.

## Mutations

Each row removes one mechanism and gives the first failing seed among 3,000, on the code of that day.

| Removed | First seed | Failure |
|---|---|---|
| Owner and epoch check | 139 | obeyed an old owner |
| Epoch check alone | 339 | obeyed an old epoch |
| New epoch for a takeover | 0 | epoch reused |
| Accepting only the first dial reply | 0 | stream unfinished |
| Egress's order of (epoch, version) | 74 | stream unfinished |
| Tombstone | 8 | opened twice |
| Opening deadline | 186 | opened twice |
| Deadline stays expired when time steps back | 14 | opened twice |
| Egress incarnation | 3 | opened twice |
| Expiry of unconfirmed circuits | 8 | leak at the egress |
| Closing circuits that the egress lacks | 337 | leak at the ingress |
| Digest comparison with controllers | 26 | circuit without an owner |
| Releasing a hedged dial's losers | 0 | leak at a controller |
| Requests for a missing backup | 28 | stream unfinished |
| Watching backup paths | 1,783 | stream unfinished |
| Egress's inquiry on each circuit's own path | 46 | intact circuit closed |
| Host's deduplication of streams | 19 | accepted twice |

Three survived 3,000 seeds at first: the step back in time, the egress incarnation and the digest. Ordered links rarely deliver an opening frame that late, and
no fault made a controller forget a record without restarting. Late copies of opening frames and a record-loss fault were added for them.
Some mutations need more than the default seeds, so run `HOLDFAST_SEEDS=10000` after a change to these tables.

## The default seed count

Delaying background frames changed every seed's random draws. A review then found that the first 300 seeds no longer caught two planted
defects, which first fail at seeds 409 and 1,054. The default is now 1,100. With the repair window (360dcc0), 100,000 seeds passed again.
