# Survivors that had missed one write could not change a listener's rank

**Found by** a model that checked a recorded load.

**How it showed.** The majority was lost just after an unrelated write. The preferred host then started, and the standby host kept half of the new connections.

**Cause.** An ingress ignored the rank of a held listener in any answer from a lesser index. Ranks are relative and follow presence, so both listeners had the first.

**Fix.** It ignores a rank only if the answer predates the last announced change of that service, which includes its host settings.

**Test.** `TestLaggingSurvivorsRankNewHost`.

**Cost.** A controller that has missed a drain can rank that router's listeners as not draining.
