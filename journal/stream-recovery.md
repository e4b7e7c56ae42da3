# Loss recovery and congestion response of streams

Go-back-N remains. [route-failover](route-failover.md) replaces the response to delay, and the tests named here.

## Problem

Links are TCP connections, so a circuit loses segments in two ways only: a router drops them from a full queue, or a path changes.
Both lose a burst and reorder little. A process holds a million streams, so the state of an idle one matters more than the last
percent of goodput under loss.

## Decision

Go-back-N with no reassembly buffer. The receiver reports a gap and echoes the sender's retransmission round, so the sender rewinds once for
each loss and notices a lost retransmission without a timer. A timeout sends an empty probe and never data: a slow link cannot
cause a spurious retransmission, and one mechanism covers tail loss, a lost acknowledgment and a closed window.
Selective acknowledgment was not built. It could save at most the retransmissions in the tables below.

## Measurements

`go test -v -run Congestion ./internal/stream`: the real code in simulated time, 20 s through one tail-drop queue.

Additive increase for each round trip, with 8 streams, 100 Mbit/s, 30 ms and a 1 MiB queue:

| Increment | Utilization | Sent / delivered |
|---|---|---|
| 32 KiB (first guess) | 0.79 | 1.42 |
| 16 KiB | 0.86 | 1.26 |
| **8 KiB** | 0.92 | 1.15 |
| 4 KiB | 0.95 | 1.09 |

Each loss costs a window, so fewer losses matter more than in TCP. 4 KiB would double the recovery time on a long fast path.

**Wrong guess:** that loss is signal enough. A router's queue holds 16 MiB and a window 4 MiB, so one bulk stream never sees a drop, and
every other stream on the link waits behind its whole window. The window now also shrinks when a round trip exceeds the path's minimum by 100 ms.

| Mean queue delay, one stream | 10 Mbit/s, 16 MiB queue | 1 Mbit/s, 256 KiB queue |
|---|---|---|
| Loss only | 2,993 ms | 1,592 ms |
| Delay response, initial window 128 KiB, floor 64 KiB | 145 ms | 1,007 ms |
| **Delay response, initial window 64 KiB, floor 32 KiB** | 123 ms | 500 ms |

Utilization stayed at 1.00 in the first column and rose from 0.84 to 1.00 in the second. The cost: behind a standing queue of foreign TCP
traffic, a stream can fall to 32 KiB for each round trip.

## Segment count

A request of 256 bytes, a reply of 1 KiB and a close take three segments. The host delays its answer to early data by up to 3 ms so that the reply
carries it. `Close` sends a flag that means "I no longer read", which finishes the stream at the peer, and the closing of the circuit
replaces the last acknowledgment. End of file is only ever a flag in a segment, so no router message can turn a truncation into a clean end.
