# Several erased records passed as one torn record

**Found by** a model testing the log.

**How it showed.** The last 2 KiB of `raft.log` read as zeros. A cluster of one controller started without an error, and lacked 9 of 30 acknowledged writes.

**Cause.** Damage counted as corruption only if the start of a later record survived it.

**Fix.** Before each append, the controller writes the number of durable records to `raft.count`. A log with fewer readable records stops the start.
That also finds a log that was cut short. Any value in the file was true when it was written, so its sync can run beside the log's.

**Rejected.** The length in the first damaged record's header proves nothing when the header is erased too. Announcing the next record's size
needs a second sync whenever a record is larger than announced. A counter inside the log changes its format, and adds a block to every sync.

**Wrong guess.** The first version never synced the count. After a power loss, damage to every record since the kernel's last writeback still looked torn.

**Tests.** `TestLossOfSeveralLastRecordsIsRefused`, `TestLossOfSeveralLastRecordsIsRefusedAfterPowerLoss`.

**Cost.** One `pwrite` of 17 bytes for each batch, and one more file.
A second, concurrent sync after each batch with entries. On a loaded machine, three alternating runs of `BenchmarkWrite` with one writer took 6.4 to 7.6 ms without it and 6.0 to 8.3 ms with it.
A sync after every batch had taken 6.9 and 9.0 ms in place of 4.2 and 4.6.

## The last record

Damage to the last record alone looks like a write that a power loss interrupted. That was listed as a lost write of a cluster of one controller, on the evidence of a test of the log file alone.

**Wrong guess.** It is none. An entry is applied, and so acknowledged, only once its commit index is durable. A sole voter commits after the entry's own sync, so that index is in a later record, whose sync includes the count.
A fix that synced the count after each record with entries was written, and `TestSoleVoterNeverDropsADamagedAcknowledgedWrite` passed without it. The test fails if entries are applied before that sync.

**Rejected.** A follower can drop a record that it has confirmed to its leader. It then has [an old disk](old-disk-in-bare-majority.md), and a write is lost only with a second one.
The extra sync at every member would refuse that start, but took `BenchmarkWrite` from between 3.1 and 3.6 ms to 5.4 ms with one writer, and halved the throughput of 1,000.
