# The control side of the connect path

## Problem

The router's controller pool, egress and hosting, and the controller's gateway, routing, decisions, presence and circuit records had about 11,400 lines.
The aim was 1,000 fewer with the same behaviour, and to fix four known faults. **The aim is missed: about 730 lines went.**
The guess was that the pool's hedge, backoff, retry budget and second opinions overlap. They do not: they answer silence, failure, slowness and missing knowledge.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A restarted controller answered `NOT_READY` for 3.5 s | It listened only after its replay, and then waited 2 s for witnesses | It listens first, and holds routers' connections after their `Hello`. The reports reach consensus before the listening time does. | `TestWaitForWitnessesOverlapsASlowStart`, `TestRouterExposesAnOldDiskDuringASlowStart` |
| A router forgot refused accesses at a restart | Only announced subjects were appended to the state | The state file gets the table itself, so a lifted refusal leaves it too | `TestDenialsAndRefusalsSurviveARestart` |
| One router's logins used one worker | A lane kept its turn until its tasks had finished | A lane of logins returns to the queue at once | `TestLoginsOfOneRouterUseEveryWorker` |
| `bench login` had 194 failures below capacity | Probably the next section: that run was not traced | A burst sets no level | `TestBurstThatDrainsSetsNoLevel` |
| An egress passed one open after a revocation (simulation seed 51838) | An access of an earlier bind of the listener had missed the notice, and only new accesses were compared with the history | It is compared too | `TestAccessOfAnEarlierBindIsCheckedAfterARevocation` |

Two other options for the restart were rejected. Ending the wait once every enrolled router has reported does nothing while one router is dead.
Only binding the socket early would leave API clients waiting in the kernel's backlog, so they are closed before the handshake.
If committed state has changed the controller's certificates since its credentials file was written, routers may have refused the early handshakes, and the wait starts again.
A start that itself takes over 3 s is still too slow for `TestPromises`. Afterwards seed 3012 passed once with `-partitions`. Seed 2011 was void for lack of CPU, with no other violation.

### A burst is not an overload

After a stall, all that waited in the kernel reaches the login queue at once. Its delay passed 40 ms, which set a level for at least a second, although the queue was draining.
A real router then holds logins back for up to 500 ms. The benchmark's routers fail them at once.

The method was `bench login --cpus 2 --scale 0.2 --rate 6000 --duration 12s`, with the controller stopped for 150 ms every 3 s, on a busy machine. Each run has 72,000 logins.

| A level starts when | Failed, seeds 5 to 7 | Failed, seeds 21 to 23, alternating |
|---|---|---|
| The delay passes 40 ms | 92, 1,914, 91 | 648, 433, 3,792 |
| The queue also is longer 40 ms later. Readers took longer than that to queue the burst. | 0, 0, 1,068 | |
| The queue has also doubled since, or the delay is 250 ms. Kept. | 0, 0, 0 | 96, 810, 66 |

The rule was tuned on seeds 5 to 7. **On the new seeds logins still failed,** at a load average of 60 on 32 cores. A stall long enough to delay logins by 250 ms still sets a level.
A takeover causes the same kind of burst. Whether this shortens the logins beside one at full scale was not measured.

## What was removed

| Removed | What does its job | Price |
|---|---|---|
| An enum, a table and two switches over the gateway's requests | One table | |
| Triggers, watch lists and deadline checks of the gateway's loops, and the scheduler's own probe loop | Steps that repeat every 25 ms, on one wake-up | An idle controller wakes 40 times a second more, and a revocation's sweep or a block's push starts up to 25 ms later |
| Atomic counters and their copies | `Stats` under one mutex | None seen for lookups on 2 cores. Not measured on 8. |
| The signing key in each cached session | The cache's digest includes the membership's version | Each token is verified once more after a change of controllers or keys |
| Intermediate plans, notices and lazy distances in routing | The messages themselves, and distances computed with the graph | |
| Presence's own chunks | Two maps | 211 heap bytes for a device instead of 177, at 300,000 |
| The state store's mutex and dirty flags | The router's lock | The file is written every 30 s even if nothing has changed |
| Separate queues for calls with no controller and for logins over the level | One fair queue | |
| Three backoffs of a control connection | One, whose limits depend on the refusal | |
| The egress's own sets of the subjects in a notice | The ingress's test, now shared | |
| Generations of an egress's revocation history | Slots by ID | Subjects that share a slot cost each other a check |

## What stayed

| Candidate | Why |
|---|---|
| Parsing the token on each dial, in place of a hash of its services | Tried. A dial cost 138 and 150 µs instead of 114, with `--miss-share 1` on 2 cores. |
| One plain search for each path, in place of cached trees | Not built. By a count of steps, an entry would cost ten times its 3 µs with 60 transit routers, and a fire asks for 266,000. |
| Running cheap requests on their reader | Lookups would fall below twice etcd's ([controller-floors.md](controller-floors.md)) |
| Interned paths in circuit records | A pointer in each of millions of records would be marked by every collection |
| Hosted services under the router's lock, without their event queue | Their encryption would then delay forwarding |

Three alternating runs on 2 busy cores at scale 0.2, before and after, in µs of processor time: a circuit cost 27.4, 23.5, 22.9 and then 28.9, 24.8, 24.5.
A dial cost 121, 124, 120 and then 122, 126, 131. A fourth pair with profiles cost 25.3 and 25.5 for a circuit, and differed only in policy evaluation, which had not changed.
