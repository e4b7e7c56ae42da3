# A second restore reused its epoch

**Found by:** a tester (a model), on real processes.

**Symptom:** A cluster of one that was restored twice started epoch 1 twice. The index fell, and no router connected.

**Cause:** The record in the credentials file was rewritten only if the Raft IDs changed, and each such epoch has the same one.

**Fix:** The record also follows the epoch. `restore` writes it before the data directory, because routers learn the epoch before the controller has a lease. With a read-only file it requires `--last-epoch`.

**Tests:** `TestEachRestoreStartsAGreaterEpoch`.
