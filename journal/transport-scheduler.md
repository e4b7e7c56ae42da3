# The scheduler and the write path

**Problem.** Every connection needs fair shares for ingress, identity and circuit, and the reference load has 300,000 connections that are never
congested and must not pay for that. In v0.2.0 each write also cost a goroutine.

## Decisions

- **No tree unless a frame must wait.** While the hop has room, a frame is appended to the next write, since order does not matter among frames that leave together.
  The tree comes from a pool at the first frame that does not fit, and returns when it is empty.
- **An emptied queue is forgotten at once.** FQ-CoDel keeps it until its next turn, so that it cannot stay "new" forever. With 1,000 downloads on 2 Mbit/s a round
  takes 16 s, and an echo would be served once a round. Instead the tiers have bounded shares, by the same rule that keeps signaling from starving data.
- **Small frames have a tier above other new queues.** Streams that are slowed to under one frame a round trip are all "new" at each frame.
- **A sparse circuit passes the round of identities.** With 100 transfers on a site's line, an echo of a device that was also downloading waited 1 to 2 s for its identity's turn.
  It now goes first, is charged to its identity, and may do so for 8 KiB a round.
- **A circuit of small frames is never demoted.** Beside its device's 1,000 uploads on 2 Mbit/s, an echo fell behind during their opens, joined the round of 30 s, and never caught up.
- **A circuit finishes its frame.** Round robin by fragment among 1,000 frames of 16 KiB delivers nothing for 64 s at 2 Mbit/s. At most 8 frames are incomplete, which also bounds the receiver's memory.
- **A frame is marked by its own wait,** not by being in the longest queue. Under fair queueing only a flow above its share waits, and with 1,000 flows marking one at a time would take minutes to slow them.
- **The quota is a dynamic threshold,** as in shared-memory switches: a queue may hold as much as remains free. It needs no count of the identities.
  After a drop the circuit's later frames are dropped too, because the receiver discards what follows a gap, and they would waste the line.
- **The non-blocking write lies beneath TLS.** `crypto/tls` cannot resume a partial write, so it writes into a buffer, and one system call sends all its records.

A wrong first version let a tier's debt stop at zero, which discarded most of a ratio of 15: background got 4.1% of a saturated hop instead of 1.6%.

## Cost

`go test -bench . ./internal/transport`, loopback with TLS, on a shared 32-core AMD EPYC VM:

| | Result | Profile |
|---|---|---|
| Round trip of 256 bytes | 18 to 24 µs | 75% system calls, 5% AES-GCM |
| Frames of 64 KiB | 7.0 to 7.7 Gbit/s on two cores | 42% system calls, 38% AES-GCM, 7% copies |

Two costs remain that this package cannot remove. `crypto/tls` allocates 24 bytes for each read from the socket. And Go's poller forgets
readiness at the start of each read, so a reader must try one `read` that fails before it may wait.
