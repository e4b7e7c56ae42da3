# The index that one identity file saw could fall

What this left open is closed in [answers that cannot be proved complete](../incomplete-answers.md).

**Found by** two models testing the real programs, and one reading the documented limits.

**How it showed.** `cluster status` printed index 6 and then 4. `export` printed none. A damaged `FILE.state` lost the index, and the writes of unknown outcome.

**Cause.** The status must work at a controller that is behind, so it sends no `min_index`, and it printed that controller's index as the cluster's. The state had one copy and no checksum.

**Fix.** The cluster's index in the status is at least the highest seen, and a warning names a controller that is behind it. Each member's row keeps its own. `export` prints its index on standard error.
The state has a checksum and a second file, which replaces a damaged one.

**Both files damaged.** At first a command then warned and started at index 0. Now the state records the loss, and a command restores the index with a linearizable read, which is at least any seen before.
Without quorum it refuses local reads and names the file. The commands for an outage still run, so `cluster status` may then print a lesser index. The SDK starts at index 0, as without a file.
The restoring read precedes a write, so without quorum the write waits for two refusals.

**Test.** `TestStaleControllerRefusesClientThatHasSeenMore`, `TestDamagedStateIsReadFromItsCopy`, `TestLostIndexRefusesLocalReadsUntilRestored`.

**Cost.** A command that sees a new index writes two small files in place of one.
