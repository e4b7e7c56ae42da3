# `get circuits` omitted the circuits of a lagging owner

What this left open is closed in [answers that cannot be proved complete](../incomplete-answers.md).

**Found by:** A model testing the operator's diagnostics.

**How it showed:** A controller that was cut off from the others owned three live circuits. After a write, the admin's `get circuits` listed none, and exited 0.

**Cause:** The client sent its minimum index to every owner, and dropped the refusal of one that was behind.

**Fix:** The client asks every owner without a minimum index. Only if no answer has reached that index does it ask again with it, so the index that it reports never goes backward.

**Test:** `TestCircuitsIncludeOwnerBehindClientIndex`.

**Cost:** A second request when every reachable controller is behind.

## The first fix listed closed circuits

**Found by:** A model reviewing the fix.

**How it showed:** An owner was cut off from every node, but not from the admin. `delete identity` closed that identity's circuits, and `get circuits` listed them under the index of the deletion for 30 s more.

**Cause:** An owner retains the records of a disconnected ingress. Its refusal of the minimum index had kept them out of the list.

**Failed attempts:** Twice the client filtered the answer of an owner behind the client's index by that owner's routers: first by `connected`, then also by `online`.
A model reviewing those found three more ways to list a closed circuit: a reader whose own index was not above the owner's, the 2 s before the owner noticed the silence,
and 0.7 s after the ingress connected to it again. The filter also came after the limit. Both attempts took the log index for the age of a record, and it says nothing about that.

**Fix:** Only the ingress knows whether a circuit is open. It tells one owner, and states its epoch to every controller in each heartbeat. So each answer now has the epoch of
every ingress process, and whether that is online. The client keeps a record only if some controller reports its ingress as online, and none a greater epoch.
A new connection counts as online once it has stated an epoch. If outdated records have used up a limit, the client asks again without them.
This also ends the listing of a crashed ingress's circuits, which lasted for 30 s in a healthy cluster.

**Tests:** `TestCircuitsCountOnlyAtLatestEpochOfOnlineIngress`, `TestEpochIsPendingUntilNewConnectionStatesIt`.

**Cost:** New fields `ListCircuitsResponse.ingresses` and `ListRuntimeRequest.min_epochs`; about 30 bytes for each router in an answer. Circuits within a site that is cut off from every
router and controller are omitted at once, not after 30 s. While every reachable controller is of v0.4.0, nothing is filtered.

**What remains:** No controller knows of an end before the ingress reports it. That takes up to 400 ms or, if the owner has just been cut off, until the ingress replaces it:
`TestKnownIssueClosedCircuitIsListedUntilIngressReplacesOwner`. Judging the records by the newest configuration would hide the circuits that a partition keeps open after a revocation.
The circuits of an owner that refuses the reader are omitted with no error: `TestKnownIssueCircuitsOfOwnerThatRefusesReaderAreOmitted`.

## The same fix omitted the circuits of an owner of v0.4.0

**Found by** a model reviewing the fix. No release had it.

**Symptom.** With one of five controllers upgraded, three open circuits were omitted for as long as that one was cut off, and briefly at its restart.

**Cause.** An owner of v0.4.0 reports no ingresses, so only the upgraded controller's "not online" counted.

**Fix.** Such an owner's record counts as a report that its ingress is online. A greater epoch still outdates it. Like v0.4.0, the list then has a crashed ingress's circuits until that owner drops them.

**Test.** The case "owner of v0.4.0" of `TestCircuitsCountOnlyAtLatestEpochOfOnlineIngress`.
