# Open bugs in the life of credentials

**Found by:** the model that fixed CA rotation. A reviewing model reproduced each with real processes. None loses data, and no fix was attempted.

| Bug | Obstacle to a fix | Remedy | Expected failure |
|---|---|---|---|
| Routers refuse a cluster whose backup and controller credentials all predate a finished rotation. | A router could accept the members' intermediate keys, but that would connect nobody. A device holds no such keys, and cannot tell these chains from ones that a thief of the retired root made. | Repeat `rotate-ca`. | None: the refusal is required, and `TestRepeatedRotationReturnsRoutersToARestoreUnderARetiredRoot` checks it and the remedy. |
| A device that saw all of a backup's controllers removed refuses the restored cluster. | It cannot tell them from stolen controllers. | Enroll it again. | `TestKnownIssueRestoreOfRemovedControllersLocksOut` |
