# A divergence in the middle of the upgrade stopped only the upgraded controllers

**Found by** a model testing the operator's tools, with real processes.

**How it showed.** One controller's snapshot lacked a [dropped write](conditional-write-lost-in-replay.md). The first two upgraded controllers stopped voting and said that writes had stopped.
The three of v0.4.0 went on writing with no failure tolerance, status put them on the wrong side, and `cluster recover` was refused beside their leader.

**Cause.** v0.4.0 sends no hash of its objects, so only upgraded members compared states, and each counted the others as its own side.

**Fix.** While a member sends no hash, a difference is a warning that names only the compared peers, and every member keeps voting.
Once the last one is upgraded, all compare, all stop, and the documented recovery works. Different logs still stop members at once.

**Rejected.** Telling the members of v0.4.0 that their history differs would stop them, but nothing shows which side each is on, and a recovery needs that.

**Test.** `TestDifferentStatesStopWritesOnceAllMembersCompareThem`.

**Cost.** Controllers whose objects differ go on accepting writes until the last is upgraded, as they did under v0.4.0. A member that has just started waits up to 2 s for silent peers before it stops.
