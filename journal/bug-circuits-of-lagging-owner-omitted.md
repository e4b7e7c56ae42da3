# `get circuits` omitted the circuits of a lagging owner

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

**Fix:** From an owner that is behind the client's index, the client takes only the circuits whose ingress is connected to it and online.

**Test:** `TestCircuitsOmitDisconnectedIngressOfLaggingOwner`.

**Cost:** One more request to such an owner. It notices the silence 2 s after the cut, and until then it can still contribute a closed circuit: `TestKnownIssueCircuitsIncludeClosedOneUntilOwnerTimesOut`.
