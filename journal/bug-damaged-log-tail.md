# Several erased records passed as one torn record

**Found by** a model testing the log.

**How it showed.** The last 2 KiB of `raft.log` read as zeros. A cluster of one controller started without an error, and lacked 9 of 30 acknowledged writes.

**Cause.** Damage counted as corruption only if the start of a later record survived it.

**Fix.** Before each append, the controller writes the number of durable records to `raft.count`. A log with fewer readable records stops the start.
That also finds a log that was cut short. The file is never synced, which is safe because any value in it was true when it was written.

**Rejected.** The length in the first damaged record's header proves nothing when the header is erased too. Announcing the next record's size
needs a second sync whenever a record is larger than announced. A counter inside the log changes its format, and adds a block to every sync.

**What remains.** After a power loss the count is as old as the kernel's last writeback. Damage that erases only records younger than that still looks torn.

**Test.** `TestLossOfSeveralLastRecordsIsRefused`.

**Cost.** One `pwrite` of 17 bytes for each batch, and one more file.
