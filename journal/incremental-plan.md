# The routers' plan, updated incrementally

## Problem

With 40,000 enrolled routers, 600 of them transit, adding one took 13 s of CPU on every controller, and binds waited 12 s. `SetRouters` held the
network's mutex while it sorted all transit routers for every router, and `NewPlan` then did the same again. Four smaller passes over all routers ran
on every link report, every 25 ms, and for every directory.

## What was built

The store's tables are copy-on-write, so two snapshots differ at a cost in proportion to the edits. `Plan.Update` takes that difference, and keeps
uplinks, downlinks and hosted terminators in copy-on-write containers too. It runs under a mutex of its own. The network then adopts only the touched routers, 64 for each hold of its mutex.
A configuration is built when it is sent, so the plan no longer holds 830,000 `LinkPeer` messages.

| Step, with 40,000 routers (`BenchmarkAddRouter`, a shared machine) | Add an edge router | Add a transit router |
|---|---|---|
| Before | 13 s | 13 s |
| The difference of two snapshots; a new transit router competes with each edge router's previous uplinks, by the full selection | 0.10 ms | 99 ms |
| The same, but the selection runs only if a direct comparison says that the newcomer may win | 0.07 ms | 22 ms |

Beside one enrollment a second, the slowest bind or cold connect was 77 ms, on a machine with a load average of 150.

The selection keeps the best three of each region in one pass, and sorts only those. It must give the result of v0.4.1, because both releases plan side by
side during an upgrade. One test compares it with a full sort, and another compares 2,400 random updates with plans from scratch.

Links now have a reverse index, `linkReporters`. An edge router's refresh reads its six links and not 600 transit routers, and a report about one link of a transit router changes one entry of its view.
The core's graph is built outside the mutex, and an edge router's enrollment no longer discards it.

## The status loop

One goroutine sent every status. Now eight shards do, by ranges of 1,024 IDs, so a small cluster still wakes only one often. That removes the serial step, and saves no CPU.

| Idle controller, 18,000 of 40,000 routers connected | Cores |
|---|---|
| After the plan and the shards | 1.49 |
| The outage log looks for one working ingress before it analyzes 417,000 links; warnings read a set of duplicates | 1.03 |

Both were measured with a load average over 80, and with the routers on the same four cores. Of the rest, half is the kernel: 36,000 writes and 18,000 reads a second, where a write on loopback also
delivers the segment and wakes its reader. About 0.15 core is cache misses on the connections. Only fewer statuses would halve it. That would slow the
detection of a silent controller, and was not tried.

`/metrics` builds its families directly, because the registry describes, checks and sorts each series. `ListLinks` reads the immutable views, where it had made four map lookups for each link under the mutex.
With those routers a scrape took 1.95 s and `cluster status` 2.8 s, against 7.3 and 16.5 s before that change and the next. What remains is `diagnosis.Topology`, which uses maps by router ID.

With 100,000 services and 200,000 terminators, an idle controller used 0.04 core, a scrape took 0.84 s and `cluster status` 1.4 s. They had been 0.55 core, 4.0 s and 4.4 s in v0.4.1.
Both still read every terminator once, which is half of their time. A cache for each service would be outdated by every revocation, so none was built.
A new terminator made each controller read all records to count those of its host. `store.RecordIndex` now finds them by service.

## Everything at once

`bench largest` ran only on four cores that its generator and other work shared, so it says little about latency.

| Size | Offered circuits a second | Controller | Result |
|---|---|---|---|
| 1/8, 2 cores | 9,375 | 1.25 cores, 1.1 GiB | Every circuit answered, p99 625 ms, with the generator itself 18 ms late |
| 1/4 | 18,750 | 1.4 cores that it could get, 1.9 GiB | Overloaded: the generator was 1.5 s late |

That extrapolates to 10 cores and 9 GiB at full size. The profile at 1/8 shows no serial step: logins take 20%, system calls 18%, circuit reports 10%, policy checks 9%, tickets 9%, statuses 8% and sweeps 4%.
`bench dial --scale 0.03 --rate 15000` took 30.3 and 29.6 µs for each circuit before this work, and 30.7 and 29.0 after it.

## A storm of connections fed itself

With 18,000 routers connecting to a starved controller, one run never settled. Readers waited for the network's mutex, so their connections looked silent, were closed, and connected again.
Statuses waited too, for the gateway's mutex, which `register` held while it waited for the network's. A third of the time under the mutex was my own new directory index, which moved 300 KB for each insertion.
Now that index has chunks of 256, each shard has its own mutex, `register` releases the gateway's mutex first, and a reader that is busy does not count as silent. The changes were measured only together: the next run settled.

## Wrong guesses

- Pushing the first configurations in the order of IDs seemed harmless. It changed the random draws of the data plane's simulation, and three tests that depend on their seeds failed. The order of connections is kept.
- I expected the status loop to be the whole idle cost. With a mesh of 600 transit routers, the outage log's analysis every 5 s was a seventh of it.
