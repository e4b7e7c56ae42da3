# The size of the transport

## Problem

`transport`, `netdial`, `liveness` and `protocol` had 3,875 lines, and were to lose 600 with the same behaviour. They lost about 430.

## What went

| Before | Now |
|---|---|
| Pointers to pooled buffers, with nil checks, and offsets beside them for partial reads and writes | A buffer is a value that is extended and consumed |
| A descriptor type for each system beneath the socket, with bound callbacks and its own errors | The socket makes the two raw calls. A failed non-blocking write leaves its error to the blocking one. |
| Two buffers of TLS records | One. A key update's answer waits for a blocked write, as it does in `crypto/tls`. |
| A buffer for whole frames beside the lanes | A whole frame is lane 0. The lanes are part of each connection, which costs about 270 bytes. |
| Five fields for an owed acknowledgment | Its encoded payload |
| One map of all nodes with composite keys, linked frames, and three pools | Nodes hold their children and a slice of frames. Only nodes are pooled. |
| Two functions that dial TLS | One |
| Three hooks in the dialer | The tunnel uses the `httptrace` that it already had |
| Parsing of any protocol version | A client at version 2 also offers version 1, to name an old server. A version 3 must extend that. |

The old and the new scheduler got the same 1.5 million seeded operations in a throwaway test. Their 598,788 chunks were identical once both took the same free lane.
A saturated transit router's cost for a frame is [unchanged](write-coalescing.md#decision).

## What stayed

| Candidate | Why |
|---|---|
| `fairqueue.Queue` as the scheduler | It takes turns by item on one level. A hop needs turns by bytes on four levels, priorities with bounded shares, and frames that leave in pieces. |
| Virtual time and a heap in place of tiers, debts and express turns | Sketched, not built. It would save about 45 lines. Emptied queues are forgotten, so virtual time must advance for them, and an echo then falls behind a round of large frames. |
| Drains, the kernel's state, the proven size | [Each answers a measured failure](transport-window.md). |
| A pool with classes at powers of two, from a library | A segment with its header would take twice its size. |
| `fairtable` for pending handshakes | It evicts the oldest, which in a herd is the one that has had the CPU. |
