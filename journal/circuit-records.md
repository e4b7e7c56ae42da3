# Circuit records and revocation

## Problem

A lone survivor holds 2 million circuits, and later 20 million, at no more than 200 resident bytes each. Go's heap grows to twice its live
size, so that is 100 live bytes. A revocation must find its circuits within 2 s.

## Records

| Option | Live bytes per circuit | |
|---|---|---|
| `map[sequence]record` | about 100, estimated from the map's load factor | Never shrinks, and a scan reads empty slots. Not built. |
| Dense 64-byte records in 4 KiB chunks, with a linear-probing index | under 100, asserted by `TestLiveBytesPerCircuit` | Chosen. No pointers, shrinks, and scans sequentially. |

Go's map has since replaced that index: see [connect-path-size.md](connect-path-size.md#the-circuit-index).

Each ingress has its own table and mutex. Its requests run in order anyway, so only a sweep contends for it.

## Finding revoked circuits

An index from identity, host and service to circuits would add three links to each record and three cache misses to each dial. Instead a sweep
scans all records. The store says which identities and services may have lost access, 8 KiB bit filters hold them, and policy is evaluated
only for the records that match. With 2 million circuits, on a heavily shared machine and four goroutines:

| Sweep | Duration |
|---|---|
| Deleted identities | 28 to 123 ms |
| Every circuit, as after an edit of a policy that selects everything | 0.6 to 1.1 s |

The second kind grows with the circuits, so at 20 million it will miss the 2 s bound on 8 cores. That was not measured.

## Mistakes

- The difference between two snapshots misses access that was granted and lost between them. The sweep now also checks every circuit that was
  authorized after its previous snapshot. Under a constant stream of deletions that evaluates each new circuit twice, which was 3 to 4% of a
  controller's time at full dial rate. A tracker now compares each snapshot that it sees with the one before, so only the circuits that were
  authorized at an index that it skipped are checked again. Sweeps fell from 1.45 to 0.39 µs per dial.
- A circuit that a sweep found allowed kept its old index, so access that the sweep saw between two tracked snapshots could be lost unnoticed.
  I found this by reading, and did not reproduce it. The sweep now raises the index.
- A circuit that was delegated to a controller behind its index was accepted unchecked, and stayed so unless a later change touched it. A test
  caught it. Such a record is now marked deferred, and every sweep checks it until the controller has caught up.
- With a pause of four times a sweep's duration, 20 deletions a second cost 0.3 cores. The pause is now 16 times the duration, at most 500 ms.
- The sweep yielded after each ingress, which under load meant a wait in the run queue 1,000 times per goroutine. It no longer yields.
