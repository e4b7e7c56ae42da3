# A sole survivor adopted its own removal

**Found by.** A model reading the recovery. The consensus simulation shows it.

**Symptom.** The other controllers die while the survivor's own `cluster remove` is in flight. The recovery succeeds, and applies the deletion of its only voter. By the code, routers and clients then distrust it.

**Cause.** A recovery checks that the committed configuration includes it, but cannot evaluate the uncommitted entries that it adopts. It may not drop them, because they may have been acknowledged.

**Fix.** The recovery is refused if such an entry asks to delete this controller, as it is after a committed removal. The error names the ways out: another survivor, or a backup and its restore.

**Cost.** It is also refused for a removal that the log would have rejected.

**Test.** `TestRecoveryRefusesToAdoptItsOwnRemoval`.
