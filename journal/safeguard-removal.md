# Can the checkers fail?

## Problem

Synthetic violating histories show that a rule can fire. They do not show that a scenario drives a broken product into it.
So each safeguard was removed in turn, in a scratch copy, and a scenario was run with real processes. Each row is one run with seed 1.
The unchanged product passed every check on `short-limits`, `disk-faults`, `old-disk`, `stale-minority` and `demo`. The machine was shared, so many
of these runs were void for generator lag. No rule below depends on that lag.

| Removed | Change | Scenario | Caught by | Violations |
|---|---|---|---|---|
| The log's fsync | no `SyncData` in `WriteBatch` | `disk-faults` | P3; P1 "a majority serves its writes again" (new) | 9; 4 |
| The quorum check before a write | propose on arrival | `demo` | P1 "no write is accepted without quorum" | 53 |
| The lease | logins ignore the age | `short-limits` | P4 "issues no session after the isolation limit" | 1,952 |
| The lease across a restart | a start renews it | `short-limits` | the same rule | 640 |
| The 20-minute cap | dials and reads ignore the age | `stale-minority` (new) | P4 "authorizes nothing after both limits"; "revoked access opens nothing" | 143; 106 |
| `min_index` | controllers ignore it | `short-limits` | P2 "an administrator's index never goes backward" | 539 |
| The epoch check | the ingress obeys any sender | `stale-minority` (new) | P5 "a router obeys one owner"; F2 | 2 |
| The disk counter | witnesses are ignored | `old-disk` (new) | P1 "never lost"; P2 "committed prefix" | 730; 2,162 |

## What did not work at first

- **Without the fsync, P1 passed.** The guess was that reads would show lost writes. Instead the disk counter noticed the loss on
  restart, the members stopped voting and serving, and no later read succeeded. Only P3 failed. A write that nobody can ever read is lost too, so P1 now
  fails when a certain majority fails every linearizable read for 10 s. Judging the saved history again then failed P1.
- **Without the cap, `short-limits` failed only by luck,** on two dials in the second after the majority returned. Every token had expired by the time that the cap
  mattered, and `min_index` refused the stale reads. In `stale-minority` the majority keeps issuing tokens until the minority is past both limits, and only then dies.
- **Without the epoch check, `partitions` passed.** A paused owner that wakes has nothing to command unless it knows of a revocation. `stale-minority` cuts the
  majority from the routers for 3.5 s, long enough for a takeover and too short to close the connection, and revokes meanwhile. The unchanged product rejected 57 late commands there.
- **`disk-faults` restores an old disk while the other four hold every write,** so nothing could be lost. `old-disk` makes the restored member the only link between two majorities.

## A real bug on the way

The run without the quorum check also had a linearizable read that took 5.8 s. That was not the mutation: the client kept waiting for
a controller that had died silently, after another had answered `NO_QUORUM`. A unit test reproduced it on the unchanged code (5.1 s).

The deterministic simulation has its own table in [ownership-simulation.md](ownership-simulation.md).
