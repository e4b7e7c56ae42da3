# `get circuits` omitted the circuits of a lagging owner

**Found by:** A model testing the operator's diagnostics.

**How it showed:** A controller that was cut off from the others owned three live circuits. After a write, the admin's `get circuits` listed none, and exited 0.

**Cause:** The client sent its minimum index to every owner, and dropped the refusal of one that was behind.

**Fix:** The client asks every owner without a minimum index. Only if no answer has reached that index does it ask again with it, so the index that it reports never goes backward.

**Test:** `TestCircuitsIncludeOwnerBehindClientIndex`.

**Cost:** A second request when every reachable controller is behind.
