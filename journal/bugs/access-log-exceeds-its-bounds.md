# The access log grew on a nearly full disk, and beyond `access_log_size`

**Found by** a model testing the operator's tools. With 5 MiB free, the log grew to 4.6 MiB. The model also suspected that `.damaged` files are not counted, which a test confirmed.

**Cause.** The limit for a nearly full disk had a floor of 16 MiB for each of the two stores. A `.damaged` file, which a crash can leave, was neither counted nor deleted.

**Fix.** The floor is one sealed segment. A `.damaged` file counts toward its sealed segment and is deleted with it. A start deletes one whose segment is gone.

**Test.** `TestSmallLogStopsGrowingOnNearlyFullDisk`, `TestDamagedFilesCountTowardMaxSize`.

**Cost.** A controller that has always had less than 512 MiB free keeps 2 to 4 MiB of events in each store, where it kept 16 MiB of compressed ones.

## Two restarts after a full disk then erased a small log

**Found by** a model reviewing this fix, with real processes. A disk of 400 MiB filled twice, and the controller restarted each time. A log of 76 KB lost every earlier write. No release had this bug.

**Cause.** A start seals an open segment that a full disk has cut, however few records it has. With the lower floor, that segment replaced all older ones.

**Fix.** Only a segment that fills while the controller runs replaces others on a nearly full disk. A floor of 2 MiB was rejected, because every small log would grow by that much.

**Test.** `TestRecoveryOnNearlyFullDiskDeletesNoRecord`.

**Cost.** On a nearly full disk, each start that seals a segment adds that segment and its `.damaged` file to the log.
