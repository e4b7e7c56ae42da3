# The index that one identity file saw could fall

**Found by** two models testing the real programs, and one reading the documented limits.

**How it showed.** `cluster status` printed index 6 and then 4. `export` printed none. A damaged `FILE.state` lost the index, and the writes of unknown outcome.

**Cause.** The status must work at a controller that is behind, so it sends no `min_index`, and it printed that controller's index as the cluster's. The state had one copy and no checksum.

**Fix.** The cluster's index in the status is at least the highest seen, and a warning names a controller that is behind it. Each member's row keeps its own. `export` prints its index on standard error.
The state has a checksum and a second file, which replaces a damaged one.

**What remains.** If both files are damaged, a command warns and starts afresh, because the commands for an outage must run. Nothing else holds what that identity file has seen: `TestKnownIssueTwoDamagedStateFilesLoseTheIndex`.

**Test.** `TestStaleControllerRefusesClientThatHasSeenMore`, `TestDamagedStateIsReadFromItsCopy`.

**Cost.** A command that sees a new index writes two small files in place of one.
