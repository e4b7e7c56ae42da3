# No alert named a controller whose disk was full

**Found by** a model testing the operator's tools. One of five controllers had a full disk and answered `LEASE_EXPIRED`, and no alert was pending. A controller that was cut off from its peers raised none either.

**Cause.** No metric had the disk's state, and the rules for quorum and leases take the maximum over all controllers.

**Fix.** The metric `holdfast_disk_stalled`, and the alerts `HoldfastDiskStalled` and `HoldfastControllerWithoutQuorum`.

**Test.** `TestControllerReportsOnlyItsOwnStalledDisk`, and the case "the disk of c4 is full" of `alerts_test.yaml`.
