# A forced recovery suspended a block that the survivors held

**Found by:** a tester (a model), on real processes.

**Symptom:** The east committed a block while cut off, and the other controllers held it as pending. The east was lost, and they recovered. For 0.3 to 0.5 s, every dial of the blocked device succeeded.

**Cause:** Routers ignored the pending block for good once the east had called it committed. The new epoch's feed undid the commit, and nothing denied the device until the survivors had committed it again.

**Fix:** A router keeps each block that ended without being lifted. At a new cluster epoch, before that epoch's feed, it enforces those whose identity it still denies, and offers them to the controllers again.

**Rejected, by reading:** Forgetting the ended blocks leaves a gap until a controller sends its list again. Enforcing all of them would reset the streams of a device whose unblock the router knows.

**Test:** `TestNewClusterEpochJudgesACommittedBlockAgain`.

## That fix reset the streams of a replacement

A tester (a model) deleted a blocked identity, enrolled its name again, and forced a recovery. The reopened block matched the replacement by name before any controller had judged it.
It now covers only its earlier identities that are still denied, until a controller calls it pending. The test is `TestReopenedBlockCoversANamesakeOnlyAfterItsJudgment`.
