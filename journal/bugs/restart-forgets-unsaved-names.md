# A restart after a failed save uncovered names

**Found by** a tester (a model).

**Symptom.** A name was added while the disk was full. After a restart with no router, it had its public address, also once the tunnel was stopped again.

**Cause.** The new tunnel took its subnets from the kernel, but its names only from the outdated file. It then replaced the resolver process's newer state with those.

**Fix.** That state has the cluster and the index of its view, and the resolver process returns it when a tunnel attaches. A newer one than the file's stays covered until a signed view reaches its index, as the unsigned views of older releases do.

**Cost.** `IDENTITY_FILE.resolver` gains two fields, and is written for each new view.

**Test.** `TestRestartCoversNamesThatOnlyResolverHasKept`.
