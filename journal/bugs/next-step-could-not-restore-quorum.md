# The `Next` and `Voters` lines of status were false

**Found by:** a tester (a model) for a sole voter, and the other cases by a new property test. It damages the controllers at random, and follows an alternative of each `Next` line until a write succeeds. 28 of its first 600 seeds failed.

**Symptoms and causes:**

- "Start X: that loses nothing" counted no votes. It was advised although X was excluded by a recovery, or too many other voters had lost their disks.
- It named controllers that a recovery had excluded, without saying that they need an empty data directory. They stopped as fenced, and the advice repeated.
- A controller with an empty disk knew no voters, and so advised a recovery on itself beside a leader that only needed disk space.
- A standby that reached two voters without a link between them called itself "catching up". A tester (a model) found that on real processes.
- `Voters` described the planned roles as the present ones.

**Fix:** A start is advised only if it can complete a majority, and says which directories must be empty. A link that its receiver reports as silent is named. A controller without a Raft configuration takes the roles from its peers. `Voters` names the present voters while they differ from the plan.

**Not covered:** A controller without quorum writes nothing, so the advised host of a recovery can turn out to have a full disk. The error says so, and the next line names another.

**Tests:** `TestSeedsThatFollowTheAdvice`, whose seeds 1 to 2,000 pass, `TestStandbyAdvisesTheRepairOfTheLinkBetweenTheVoters` and `TestDescribeVotersNamesThePresentVotersUntilEachRegionHasOne`.

## That fix advised steps that lost writes

A tester (a model) followed `Next` on real processes. It said to empty the disks of voters that had rejoined, and to recover without controllers that had been added later.
Both took "no member in the survivor's log" for "holds no log", but without quorum that log may be old. `Next` now counts every unreachable controller as a possible holder of writes,
and advises an empty directory only for one that stops as fenced. The test is `TestRestoreQuorumNamesAStepThatCanWork`.
