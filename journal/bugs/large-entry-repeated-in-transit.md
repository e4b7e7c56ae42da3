# A large entry was sent again before its first copy could arrive

**Found by** a model testing the log, with shaped lines between controllers.

**How it showed.** With two controllers behind 100 Mbit/s, a leader's crash during an `apply` of 300,000 identities (one entry of 23 MiB) stopped
all commits for good. The lines carried 1.8 GiB in 90 s. An empty disk behind 10 Mbit/s needed 451 s and 537 MiB to copy 13 MiB.

**Cause.** Every retry was driven by time. Raft repeats a probe at each heartbeat, catch-up asked again after 1 s, a forwarded write after 3 s and
a recovery's request for a log after 1 s. The copies filled the send queue, whose limit closed the connection and cut the first copy.

**Fix.** One rule for all four (`core/lane.go`). In place of a repeat, the sender puts a small barrier behind the copy on the same connection.
Its reply proves that the copy has arrived or is lost. A barrier is a `TimeRequest` with a flag, so v0.4.0 answers it too. Nothing is sent while nothing needs a repeat.

After the fix, in one run each: writes resume 4 s after the crash, with 59 MiB on the two lines, and the empty disk needs 13 s and 14 MiB.

**Rejected.** Dropping a message whose twin is still in the send queue misses the megabytes in the kernel's buffer. Exponential backoff still sends
several copies, and delays the repair of a real loss.

**Wrong guess.** The simulation first charged heartbeats to the slow line as well. The follower then heard no leader, and copied the entry from
each peer once. That can happen on a real line with over 500 ms of queue. It is bounded by one copy for each peer.

**Test.** `TestLargeEntryCrossesSlowLineOnce`, in the consensus simulation, which now has a bandwidth.

**Cost.** An append that really is lost is repeated up to one round trip and two heartbeats later. Two protocol fields.
