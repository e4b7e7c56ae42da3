# Advice that could not be followed

**Found by:** testers (models), on real processes and by reading.

**Symptom:** With `per_region`, `cluster add` at a dead controller's address said to remove it first, and `cluster remove` said to add first. `Next` omitted a standby that two restarted voters need as a witness. For 2 s after a start, it named too few disks to trust.

**Cause:** The check of addresses ignored the placement. The advice counted only votes, and took a voter for working until its wait for witnesses had ended.

**Fix:** With `per_region`, a new controller may take the address of an unreachable one. The advice names every stopped controller if two voters must start, and members report that they are still verifying their disks.

**Tests:** `TestOnlyControllerOfARegionIsReplacedAtItsAddress`, `TestRestoreQuorumNamesAStepThatCanWork`.
