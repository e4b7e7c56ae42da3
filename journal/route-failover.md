# Route failover, windows and memory at the endpoints

## Problem

A silent router must cost at most 250 ms at a round trip of 76 ms, whichever end sends. Yet a segment may wait 20 s in the queue of a slow line, and must not be sent again for that.
A timeout cannot tell the two apart. All figures are from `go test -v ./internal/endpoint`: the real code in simulated time.

## Decision

A timeout asks a question: an urgent ping overtakes the queue on the current route, and 1 KiB is repeated on the other. Go-back-N stays (see [stream-recovery](stream-recovery.md)), and runs only on a reported gap or a move.

| Step | Longest gap at 80 Mbit/s |
|---|---|
| One repair, and a margin that always includes the peer's 20 ms acknowledgment delay | 263 ms |
| **No such delay when the sender has asked for none, and a second repair with the first answer** | 214 ms |

**Wrong guess:** that the oldest unacknowledged bytes are the missing ones. In a bulk transfer they have arrived and their acknowledgment is lost, so the first repair delivers nothing new.

**Following the peer.** "Answer on the route of the newest frame" lets a false alarm move a sender that has data queued, which reorders it and so causes a retransmission for delay alone.
An end follows the newest frame only while it has nothing in flight. A real move raises a generation in each segment, which the peer obeys. The repair is sent before the ping, so an idle peer that gets both ends on the old route.

**Shared health.** "The route delivered something recently" would suppress the probe exactly when it is needed, because acknowledgments keep arriving for 38 ms after a failure.
The evidence is instead an acknowledgment of something that was *sent later*. One outstanding probe for each route was rejected: a vanished client would hold it. Each peer has credit instead.

**Silence.** The first version counted timeouts, and reset a stream among 1,000 on 2 Mbit/s whose probes had all been denied credit. Now only unanswered pings count, and a stream pings without credit after 15 s.

**Lateness.** A simulator run on an overloaded machine took 550 writes for each connect, which pointed at the probes. No round trip was sampled while a probe was outstanding, to avoid ambiguity,
so a stream whose round trip had grown never learned it. With the round trip raised from 76 to 280 ms:

| Frames | Before | After |
|---|---|---|
| 100 messages | 610 | At most 220. An acknowledgment on the current route is a sample |
| One connect | 12 | 4. The first timeout of a doubled open only checks the ingress, and an unmeasured host waits three timeouts |

**Two faults in a row.** With a transit router dead for 40 s and then an egress, a host's first message took 340 ms (p99, `host-speaks-first.yaml`): an idle stream was still on the first dead route, and tried the second.
An audit's answer now retires the routes that it does not list, and an idle stream leaves one before it sends. The p99 is now 186 ms.

## Marks

Goodput through one FIFO that marks after 25 ms, for 60 s:

| | 200 streams, 20 Mbit/s | One stream, 64 kbit/s |
|---|---|---|
| Cut by the mean round trip, grow on every acknowledgment, pause as soon as the window is under a segment | 0.857 | 0.650 |
| Cut by the last sample, no growth on a marked acknowledgment, pause only if one segment at a time is still marked | 0.923 | 0.909 |
| **The same, and the pause takes over half of the queueing delay at each mark** | 0.968 | 0.909 |

**Wrong guess:** that a window below one segment, paced over the round trip, is the natural way to send less. It multiplies a round trip that was measured in the queue that it is about to drain.
With 1,000 streams on 100 Mbit/s the line fell to 29% for 1.5 s, and with 64 on 2 Mbit/s to 1%. A pause that only replaces time in the queue cannot lengthen the cycle: the worst intervals became 89% and 78%.

## Ten thousand busy streams

Congestion control for each stream cannot send less than one segment at the start: 10,000 initial windows are 160 MiB, and a router queues 8 MiB for an identity. The drops then waited for probe credit.
One limit of 7 MiB in flight to a peer, with a FIFO of waiting streams, keeps the excess at the sender, where it needs no timer. Through `proxy`, one router and `host`, 6 s, at a load average of 30 to 37:

| | Mbit/s down; up | Streams that finished 64 KiB |
|---|---|---|
| Before (one run) | 129; 237 | 1,464; 2,432 |
| The limit, buffers of at least 8 KiB while memory allows, and twice the cache of keys | 894 to 931; 874 to 941 | All |

**Wrong guess:** to stop counting a stream's data after two unanswered pings, so that a dead one blocks nobody. A busy peer's pause of a second then admitted everything, and one run of three fell to 5 Mbit/s. It now takes 3 s of silence.
The limit caps one identity at one host to about 770 Mbit/s at a round trip of 76 ms. A higher one needs a larger queue in the routers.

## Memory

| Option | Verdict |
|---|---|
| Reserve each advertised window | 10,000 idle flows at 16 KiB take 160 MiB, and an idle stream would have to give its window back |
| **Charge actual buffers, let a window shrink, and drop what no longer fits** | Chosen. The limit of a buffer is a quarter of what is free beyond its identity's own use, as in a shared-memory switch. It needs no list of streams and no rebalancing |

Rounding chunks up in steps of four let one identity hold 61% of the budget. They now round down in steps of two.

## The route to a restarting egress

A hosting router's start to its first reply took 383 (566) ms, where v0.2.0 had 190. In the simulation the median was 122 ms, and a tenth of the restarts took 300 to 497.
While the egress was down, the ingress hinted against its last link, and the controller answered with two routes to the other egress. The route came back only with the news of the new links,
in the next status of a large cluster. A controller now ignores link hints that would leave an egress with no route, and the slowest of 60 restarts takes 147 ms.
Link hints have [since been removed](connect-path-size.md).

The price is that an ingress may have one working route, and not two, for the 5 s in which a dead egress stays listed. An early round of statuses for each new link would avoid that, and costs every router a message.

The reference population at scale 0.05 with a quarter of its traffic, no quorum, and 10 restarts in a run. The slowest, alternately, on 6 cores:

| Seed | 91 | 92 | 93 |
|---|---|---|---|
| 1faf3cd | 386 ms | 538 ms | 411 ms |
| 9cd7afc | 164 ms | 165 ms | 171 ms |
