# `backup` went back in time, or failed beside a quorum

**Found by:** a model testing the log, and a model testing the operator's tools.

**Symptom:** An older backup replaced a newer one with exit code 0. With two expired controllers, 10 to 16 of 40 backups failed with `LEASE_EXPIRED`.
The procedure for diverged histories failed with `STALE_REPLICA`.

**Cause:** The command did not record the backup's index, and asked only the controller with the greatest index. The procedure asked one identity file
to read two histories, which monotonic reads forbid.

**Fix:** The index is recorded before the file is replaced. After a refusal the next controller is asked, and the pending blocks of all are kept. The
procedure uses the local socket.

**Test:** `TestBackupFailsOverAndKeepsEveryBlock` and `TestBackupRecordsItsIndex`.

**Cost:** None.
