# `resolve` said "never will be", and a forced recovery applied the write

**Found by:** a tester (a model), on real processes.

**Symptom:** A cut-off leader held a write in flight. The east aborted it, with no warning, and was then lost. The recovery adopted the write.

**Cause:** An abort or a rejection is an entry like any other, and a recovery can lose it. Only an applied write reported whether a second region had it, and a rejection did not wait for one.

**Fix:** Every outcome waits for a second region, and `resolve` reports `region_durable` for each. Without it, the command no longer says "never". The survivors cannot know of an abort that never reached them, and dropping their uncommitted entries would lose acknowledged writes, so the recovery itself is unchanged.

**Cost:** A rejected write takes as long as an accepted one.

**Test:** `TestResolveReportsWhetherASecondRegionHasTheRefusal`.

## A second region is not enough

A tester (a model) let four controllers abort a write, and recovered on the cut-off leader, which applied it. A recovery may have any survivor, so `resolve` and the console now always name that exception.
The write can still apply. `TestResolveNamesTheExceptionOfAForcedRecovery` checks the wording.
