# A sole survivor adopts its own removal (open)

**Found by.** A model reading the recovery. The consensus simulation shows it.

**Symptom.** The other controllers die while the survivor's own `cluster remove` is in flight. The recovery succeeds, and applies the deletion of its only voter. By the code, routers and clients then distrust it.

**Cause.** A recovery checks that the committed configuration includes it, but cannot evaluate the uncommitted entries that it adopts. It may not drop them, because they may have been acknowledged.
No fix was attempted.

**Test.** `TestKnownIssueSoleSurvivorAdoptsItsOwnRemoval`.
