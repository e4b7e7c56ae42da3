# `cluster remove X` through X waited 15 s, and exited 4

**Found by:** a tester (a model), on real processes.

**Cause:** The command polled X for the end of the removal. Raft sends a removed member nothing, so X never learned of it.

**Fix:** If the answer comes from the controller that is being removed, the command asks all the members that it lists.

**Test:** `TestRemovalThroughTheRemovedControllerEnds`.
