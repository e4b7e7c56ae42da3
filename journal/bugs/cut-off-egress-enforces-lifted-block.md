# A cut-off egress enforces a block that the ingress has seen end

**Fixed.** v0.4.1 has it too.

**Found by** a recorded load with faults. Two controllers and one of a host's two routers were cut from the majority. The minority accepted a block of a client
as pending, and the majority committed an unblock that named it. About 4 s later, two streams that the host had already answered were reset with
`PERMISSION_DENIED: identity_id=14 is blocked`, although their ingress reached the majority.

**Cause.** Only a controller tells a router that a pending block has ended, so an egress that reaches only the minority keeps enforcing it.
An open goes to both of the host's routers. The informed one delivers it, and the cut-off one refuses its copy in `admitSegment`. It sends `Denied` to the ingress
and to the host, with the greatest index, since a pending block overrides every grant. Each then resets all streams of that identity between this ingress and this listener,
on either route. `Denied` does not name the block, so the ingress cannot tell one that it has seen end from a new one.

The random simulations did not report it, because `mayHaveUnknownBlock` excuses a failure until every router has seen the block end.

**Test.** `TestCutOffEgressLearnsOfLiftedBlockFromIngress`. Before the fix, in simulated time:

| Case | Streams that fail, of 10 |
|---|---|
| 3 s after the unblock | 10 |
| The same on v0.4.1 | 10 |
| 10 minutes later | 10 |
| After a restart of the cut-off router, which saves its blocks | 10 |
| 3 s after that router has stopped | 0 |
| 10 s after it can reach the majority again | 0 |

**Tried.** The ingress ignored such a `Denied` if `HasEndedBlock` was true. The client then saw no failure in 10 streams, but the host still reset its end of 9,
because it gets its own `Denied`. It is also unsafe: `HasEndedBlock` is true for an identity, so the ingress would ignore a second block that only the egress knows.

**Rejected without a trial.** The egress could admit a frame whose index is above the block's `pendingIndex`. But a majority that has never heard of the block
also issues greater indexes, and the block must hold then.

**Fix.** The egress names its blocks to the ingress before it tells the host. The ingress answers with a controller's signed statement that they were lifted, which the egress verifies with the keys of its feed.
So no router's word lifts a block. [Routers decide](../routers-decide.md) has the details.

**Two cases remained.**

| Case | Before | Fix |
|---|---|---|
| The ingress has no proof and no controller, and the host's other router has one (`TestCutOffEgressLearnsOfLiftedBlockFromOtherEgress`) | 10 of 10 streams failed | The ingress asks that router, and passes its proof on. It keeps no state for that, because the first egress denies after 1 s anyway. |
| Both egresses name the block while the ingress waits for a controller (`TestIngressAnswersEachCutOffEgress`) | The second got no answer, and reset the stream | One request for each egress |

So an ingress without a current controller closes the circuits 1 s later for a block that only one egress knows.
If none of the three routers has a proof, each gets the same messages as without the unblock, and must enforce the block. That is a limit.
