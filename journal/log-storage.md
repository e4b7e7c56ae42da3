# Log storage

**Problem.** The Raft log needs atomic durable batches. A full or stalled disk must not end the process, because the same process
serves logins. A torn tail must be accepted, and any other damage refused.

| Option | Why or why not |
|---|---|
| Pebble as a database | Not built. It treats a failed WAL write as fatal, so a full disk would need a file system wrapper that retries, and repeating a failed fsync proves nothing. It would also compact entries that are deleted minutes later. |
| bbolt, etcd's WAL | Not built. Neither runs on `vfs.FS`, which the crash tests and the fault injection use. |
| **Pebble's `record` package, one file** | Chosen. The library does framing and checksums. After any error the file is abandoned and the state is written to a new one, so a full disk is only a retry. |

The entries since the previous snapshot live in memory, and the file is read only at a start. Compaction, the first write after a
start and the retry after an error are all one operation: write the complete state, then rename.

**Torn or corrupt.** The library looks for proof of corruption only in later 32 KiB blocks and only in its WAL format, so damage in a
small log would pass as a torn tail. Each record therefore starts with a random file marker and a sequence number. A record is written
only after its predecessor is synced, so a later marker proves corruption. A test flips every byte before the last record.

**Missed at first.**
- An idle cluster stores two renewals a second and never reaches a checkpoint, so the file grew without bound. Reading the code found
  it. The file is now also replaced after 20,000 such records.
- The first torn-tail test took 67 s on a loaded machine, with a 40 KB record. On a checksum mismatch the library tries every bit
  flip of the chunk. With a 2 KB record the package's tests take 0.2 s. A real start pays this once.

**Snapshots and the overlay.** The plan was a second state machine for catch-up, in its own file. Committed entries are the same
whoever supplies them, so there is one state machine, fed by one history that may be ahead of Raft. Overlay entries share the log file
in a field that Raft never reads. That makes a forced recovery one atomic batch with no snapshot, and lets Raft's own snapshot transfer
reuse catch-up.
