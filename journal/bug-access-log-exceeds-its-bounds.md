# The access log grew on a nearly full disk, and beyond `access_log_size`

**Found by** a model testing the operator's tools. With 5 MiB free, the log grew to 4.6 MiB. The model also suspected that `.damaged` files are not counted, which a test confirmed.

**Cause.** The limit for a nearly full disk had a floor of 16 MiB for each of the two stores. A `.damaged` file, which a crash can leave, was neither counted nor deleted.

**Fix.** The floor is one sealed segment. A `.damaged` file counts toward its sealed segment and is deleted with it. A start deletes one whose segment is gone.

**Test.** `TestSmallLogStopsGrowingOnNearlyFullDisk`, `TestDamagedFilesCountTowardMaxSize`.

**Cost.** A controller that has always had less than 512 MiB free keeps 2 to 4 MiB of events in each store, where it kept 16 MiB of compressed ones.
