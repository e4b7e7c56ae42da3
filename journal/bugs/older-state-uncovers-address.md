# Older or unsaved services uncovered an address

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A tunnel restarted while only a controller with an older log was up: a covered address took the default route 0.2 s later. In another run the disk was full for a few seconds, and after a reboot 70 s later the address left in clear.

**Cause.** The saved services had no index, so any view replaced them. A failed write was repeated only at the next change.

**Fix.** The file holds the cluster and the index. An older view is ignored, and the tunnel asks again every 30 s until the controllers have caught up. Failed writes of both files are repeated every 5 s and at the exit.

**Test.** `TestRestartKeepsNewestViewAfterFailedSave`.

**Cost.** Two new fields in `IDENTITY_FILE.services`, which earlier versions ignore.
