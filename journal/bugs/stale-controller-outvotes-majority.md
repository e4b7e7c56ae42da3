# One partitioned controller decided `explain`

**Found by** a model testing the operator's tools.

**How it showed.** With one of five controllers cut off, `explain` said that a deleted device could connect.

**Cause.** The client preferred the controller that knew the most presence, whatever its index. So did the lists of routers and terminators, `cluster what-if` and the console. It dropped every error if one controller answered.

**Fix.** An older answer counts only if it shows the same objects and verdicts as the newest. An error that committed state decided is an answer too, and its index is recorded. So is that of `login`.

**Rejected.** Always taking the greatest index would show a device that the minority serves as offline, after any unrelated write.

**Test.** `TestStaleAnswerCountsOnlyWithTheNewestConfiguration`.

**Cost.** If the two sides of a partition differ in the objects of a list, it shows the majority's presence only.
