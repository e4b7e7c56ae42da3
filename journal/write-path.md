# The write path

**Problem.** A write must be refused within a second without quorum, never be refused falsely, and keep up with etcd.

**The receiver settles its own writes.** It forwards, then waits to apply the request ID itself. There is no reply from the leader
that could be lost, and the caller can read its write locally. The cost is two fsyncs in series, one for the entry and one for the commit
index. A forward that may be lost is repeated in the next term or after 3 s, and the request table drops the duplicate.

**Refusal time.** 700 ms looked safe, and the CLI measured 0.79 s. At full scale with 70 ms between regions a client saw 1.03 to 1.07 s,
because it first spends about 365 ms leaving a silent controller. The timeout is now 450 ms, and 600 ms for a write in flight. A
ReadIndex needs at most 140 ms.

That made healthy clusters refuse on an overloaded machine (load average 140 on 32 cores), where each of a follower's four hops waits
for a core. The timeout is therefore 750 ms while the leader and a majority are still heard. A majority alone was rejected as the
condition: when only the leader dies silently, a client first spends its 365 ms on that leader, and the sum passes a second.

**Measured** with `go test -bench . ./internal/controller/consensus`: all members in one process and one heap, real files and TLS on
loopback, closed loop, 16 threads. The 32-core machine was shared, and its load average rose from 35 to 142 during the three runs, so
these figures show an order of magnitude and are not a comparison with etcd.

| Five members | Three runs |
|---|---|
| One writer | 3.4, 3.7 and 3.8 ms a write |
| 1,000 writers, one identity each | 27,200, 17,700 and 14,000 writes a second |
| Transactions of 10,000 identities | 246,000, 168,000 and 161,000 objects a second |

In a profile of single writes the store's `Apply` took 35% of all CPU, mostly copying tree paths, and the Raft loop 8%. At about 25 µs a
write the applier is the serial limit. Keeping the store's nodes mutable between two publications would be the next step.

A member with an empty disk voted again after 1.7 s with 300,000 identities and 6.2 s with 3 million (three members, 8 threads, one run
each). There was no election, and the leader's lease age peaked at 543 ms against a renewal interval of 500 ms.
