# Memory layout of the configuration store

**Problem.** Every write must publish an immutable snapshot at a cost proportional to the change, a dial must find an identity by ID
without a lock, and 3 million identities must not dominate garbage collection.

**Considered, not built.** A copy-on-write B-tree of protobuf messages is the least code, but has about five heap objects for each
identity and a tree descent on each dial. A flat array copies everything on each write.

**Chosen.** A radix tree of fixed depth over pages of 64 rows. A row is 48 bytes with no pointer; a page has one string for all its
names; attribute lists are interned. A B+ tree of IDs gives name order. Other kinds are few and stay protobuf messages in the same
containers. At 3 million identities the heap is 85 bytes each and a full collection takes 39 ms.

## Wrong guess: the name index could hold IDs alone

I expected about 2 µs for each insert. Bulk writes took 12 to 14 µs for each object, and reading a 3-million snapshot took 39 s. The
profile showed `NameIndex.Find` at 28% of all samples: each comparison resolved an ID to a name through several cache misses, and the
attribute sets used the same tree.

`BenchmarkStore/300000`, one run for each step, cumulative, on a shared machine. Code that did not change varied by up to 35% between
these runs, so only the overall trend is reliable.

| Step | Create 50,000 | Read snapshot | Write snapshot |
|---|---|---|---|
| Start (`0efbd2b`) | 590 ms | 2.62 s | 0.30 s |
| Stream in name order, not ID order | 653 ms | 2.03 s | 0.46 s |
| Hash table for attribute sets | 450 ms | 1.96 s | 0.37 s |
| Leaf prefix and 4-byte abbreviations (`213afc7`) | 340 ms | 1.55 s | 0.41 s |

At 3 million, all three together took a bulk write from 69,000 to 98,000 objects/s and a read from 39 s to 17 s. They cost 5 bytes for
each identity, and writing a snapshot went from 2.8 s to 7.6 s (the second run on a busier machine). I accepted that because a write
runs in the background and a read delays a restart.

**Still slow.** The read is on one core: attribute interning 30%, protobuf decoding 18%, appending to a page's names 15%, validation
12%. Streaming pages and a table of attribute sets, in place of objects, would remove most of it. Deleting an identity scans the
terminator records (0.14 ms for 10,000).

## IDs after a lost tail

A forced recovery or a restore can lose writes whose IDs are already in certificates. Each cluster epoch, which the store reads from
the index, skips 2^24 identity IDs and 2^20 of each other kind. This assumes that the lost history created fewer objects than that,
and allows about 255 epochs.

## Cost at v0.2.0

`go test -run '^$' -bench . -cpu 4 ./internal/controller/store ./internal/manifest`, on a shared 32-core AMD EPYC VM
(load average 10 to 19), one run for the store. The state has 5,000 services, 1,000 policies and 37,000 attribute sets. Identities
have random names and are read in random order. The writes exclude replication and disk.

| Operation | 300,000 identities | 3 million |
|---|---|---|
| Heap for each identity, everything else included | 121 B | 85 B |
| Full garbage collection | 9 ms | 39 ms |
| Dial decision | 1.2 µs | 1.3 µs |
| Cached service view | 3.0 µs | 3.4 µs |
| Create one identity | 15 µs | 18 µs |
| Delete one identity | 0.14 ms | 0.14 ms |
| Narrow one policy | 0.29 ms | 0.34 ms |
| Create 50,000 identities | 0.42 s | 0.51 s |
| Write a snapshot | 0.48 s | 7.6 s |
| Read a snapshot | 1.6 s | 17 s |

Parsing takes 0.7 to 0.8 s for 50,000 YAML or JSON documents, and 0.6 s for 300,000 CSV rows.
`holdfast import` of 300,000 rows took 6.4 to 6.7 s in three runs, with the command and `holdfast dev` together on 2 pinned cores of that VM.
