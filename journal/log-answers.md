# Wrong answers about the log

Each of these passed the random checks, because no workload asked the question: none reused a request ID for other content, ran past the
retention, used two admins for one ID, or recovered beside a running majority.

**A reused request ID** printed "Committed". The record now keeps a 64-bit hash of the request. Hashing the command was wrong for an enrollment, whose
retry has a later expiry. Hashing the whole transaction was wrong too: an end-to-end test retried from another temporary file, and the file
positions differed. A reused enrollment secret had the same fault, and returned a token for the first target.

**`resolve`** said "never" after the record had expired, and to another admin. Keeping every ID costs 60 bytes a write for ever. The client's last index
cannot date a request, because it may be a day old. The client now sends the request's age on its own clock, and without one the answer is definite only
if nothing has expired and no other identity has used the ID.

**`expected_index`** accepted an index that a recovery had lost. The check is in the API and not in the store: the store replays entries that
v0.2.0 accepted, and would otherwise differ between members during an upgrade. It commits an abort, so that a retry of an applied write keeps its result.

**`cluster remove`** printed "Removed" when the object was deleted, while the leader rightly kept a voter that the majority needed. The delete is now
refused in that case, and the command waits for Raft.

**Forced recovery** asked only the controllers that it could reach. Routers connect to all of them, so each reports the age of the latest renewal that
it has heard. `--ignore-routers` exists because one faulty router must not prevent a recovery.

**A clock that missed time** extended the lease. Taking the greatest age of any router would let one stolen router end every lease, so two sources must
agree, out of the routers and the wall clock. Only the age moves: routers that could move cluster time could expire every certificate. A router takes a
lower time only after 5 s of current reports, or the resumed controller would have set the routers' clocks back.

**Cluster time that started 10 minutes slow** needed a week to slew. A step is a log entry, so that a new leader cannot undo it. It suspends the expiry of
request IDs for one retention. A step back was rejected: an unblock is stamped with the log's time, which cannot fall, and would void later blocks.

## The promised second at the client

A new process at a 250 ms round trip spent four round trips before its answer: TCP, TLS, a probe and the request. The handshake now counts as the probe.
The controller counted its timeout from the request's arrival. It now waits 100 ms if it has already heard no majority for 450 ms.

With two of three controllers paused 0 to 2.5 s before the command, twelve `apply` and linearizable `get` commands over a shaped link:

| | Least | Greatest |
|---|---|---|
| v0.2.0 | 1,031 ms | 1,537 ms |
| Now | 786 ms | 960 ms |

The client's silence limits are at least three measured round trips, and name resolution has its own timeout. `apply` failed at a 1 s round trip before.

**The 563 ms stall** of a healthy leader also held up local reads, which touch neither Raft nor the disk, so the whole process stood still, on a machine with
3.4% steal. That was not reproduced: seed 212 with 48 writers and partitions passed with 248,423 writes. What was wrong in the product is that the first tick
after a pause refused requests before their replies could be read. No request now times out in the 200 ms after a pause.
