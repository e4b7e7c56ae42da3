# A block missed a person whose device had been replaced

**Found by** a model reviewing the fix of [blocks at a stale controller](block-at-stale-controller.md).

**How it showed.** While one controller was cut off from its peers and the routers, a person enrolled `bob+phone`, and `bob` was deleted.
`block bob` at that controller exited 0. After the partition, the phone was not blocked.

**Cause.** Current state refused the block of an absent name before anything looked for the person's other devices.

**Fix.** Another device of the person settles such a block. A controller also resolves the name when the log refuses it, because it may have caught up only then.

**Wrong guess.** The first reproduction passed. Routers carried the block so fast that the majority's leases were still older than it, and so did not refuse it.

**Test.** `TestBlockBindsThePersonWhoseDeviceWasDeleted`. **Cost.** A scan of the staff identities whenever the block of an absent name is judged.
