# Five open bugs in the life of credentials

**Found by:** the model that fixed CA rotation. A reviewing model reproduced each with real processes. None loses data, and no fix was attempted.

| Bug | Obstacle to a fix | Remedy | Expected failure |
|---|---|---|---|
| The second `rotate-ca` after a token's creation voids it. | The chain would need five certificates, and v0.4.0 refuses more than four. | Create tokens again between rotations. | `TestKnownIssueSecondRotationVoidsTokens` |
| Concurrent `cluster add` and `rotate-ca` leave the new controller under the old root. | `expected_index` would also conflict with every enrollment, so the log needs a narrower condition. | `retire-ca` names the controller. Repeat `rotate-ca`. | `TestKnownIssueAdditionRacesRotation` |
| Routers refuse a cluster whose backup and controller credentials all predate a finished rotation. | Accepting it would undo the retirement. | Repeat `rotate-ca`. | `TestKnownIssueRestoreUnderRetiredRootStrandsRouters` |
| A device that saw all of a backup's controllers removed refuses the restored cluster. | It cannot tell them from stolen controllers. | Enroll it again. | `TestKnownIssueRestoreOfRemovedControllersLocksOut` |
| A running client keeps its key after `enroll --overwrite`, and fails every dial. | The SDK reads its key once. | Restart it. | `TestKnownIssueRunningClientKeepsReplacedKey` |
