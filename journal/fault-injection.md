# Fault injection over real sockets and a real disk

## Problem

The reference scenario has about 600,000 connections in dozens of processes, on machines whose clocks agree
only within tens of milliseconds. Each connection needs a region delay, and a node must be able to die with no
FIN or RST, even when its process gets SIGKILL. Workers take no commands over the network.

## Delay: at the reader

Only the chosen design was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| `tc netem` | Needs root and a network namespace, so `make demo` would not run everywhere. It cannot hide the RST of a killed process without firewall rules that are timed across machines. |
| A proxy goroutine for each direction | 1.2 million more goroutines, and twice the descriptors under a limit of 20,000 for each process. |
| A send queue and a timer wheel | Needs its own backpressure, and data in flight dies with the sender's process. |
| **Stamp at the writer, wait in `Read`** | Chosen. The reading goroutine exists anyway, and the kernel's socket buffers are the queue. |

A write costs a 12-byte header and one copy. `BenchmarkWriteAndRead` (300 bytes on loopback, no delay, one run on a
shared 32-core EPYC) took 10.5 µs through faultnet and 11.8 µs on the bare socket, with no allocation. The difference is noise.

The reader never compares clocks. It keeps the least `arrival - stamp` that it has seen on the connection, and delays from
there. That estimate may rise by 200 ppm, so that it follows drift.

## Silent death

Every process knows the schedule, so a peer that reads EOF or RST looks for a silence of the other end that has begun, or begins
within the skew bound. If it finds one it blocks. A node that shares a surviving process just keeps its sockets open,
so a fault chosen during the run needs no agreement.

Two deliberate departures from TCP:

- A one-way cut lets the other direction flow. Real TCP stalls both once acknowledgments stop. The asymmetric case is harder on the product.
- The retransmission timeout stops doubling at 1 s, so that a healed cut ends when the scenario says.

## Power loss: an undo log

Buffering unsynced writes in memory would lose them on any SIGKILL, but a plain kill must keep them. So faultfs writes through and
remembers how to undo: old bytes for overwrites, the old size for appends, and hard links for directory changes. `PowerOff` keeps half of each
file's first unsynced append, so every power loss during a write is also a torn write.
