# After a restore with too low an epoch, status blamed the network

**Found by** a model testing the operator's tools.

**How it showed.** One backup was restored twice without `--last-epoch`. No router connected, and `cluster status` said "check the network". Only the routers' logs named the two epochs.

**Cause.** Routers refuse a rival epoch of the same number, and the controllers then count them as offline. A lower number fences the controller, with a clear message.

**Fix.** If no router is online after a restore or a recovery, the next step also names the routers' logs and `--last-epoch`. The controllers still cannot tell the two causes apart.

**Test.** `TestOutageAfterRestoreNamesLastEpoch`.
