# The surge of CPU after a fault

At full size, a machine with about 120 access routers and 10,000 devices went from 50% to 90% busy for some seconds after each fault, and its intact streams stalled for over 1 s.
[The previous entry](cost-of-news.md) found no single cause in profiles of 60 s. The third run, of d58f16f2, has profiles of the first 10 s.

The figures are cores, summed over the 31 machines. *Quiet* is 110 to 160 s, with one controller and no writes, so it understates what five controllers cost with no fault. Rows overlap where noted.
The quiet profiles cover only 27 of 31 access processes and 57 of 62 device processes. The totals are corrected for that. The rows below them are not, so each is too high by about a tenth of its quiet cost.

| | Quiet | 30 to 40 s | 160 to 170 s |
|---|---|---|---|
| Access routers | 32.5 | 47.1 | 51.0 |
| Devices | 29.5 | 41.5 | 36.7 |

## The extra work, by rank

| Work | Fire | Return | Cause | Change |
|---|---|---|---|---|
| Routers: scans for losses, and writes of the feed's file | 0 | 4.8 | A bug: see below. It lasted until the next real loss, at 3.2 cores in the second run. | Fixed |
| Devices: reading and decoding messages, beyond the quiet rate | 4.8 | 3.7 | Probably notices, each with its own wake-up, and after the fire also logins | Fewer notices and writes |
| Routers: socket writes from timers | 3.5 | 0.9 | Probably the warnings about idle circuits, one write for each listener and device. The profile does not name the messages. | Checks share their instants |
| Routers: applying records and lost egresses | 3.3 | 1.3 | 2.0 for lost egresses, mostly cache misses, and 1.1 for lost links | Left, but for the next two rows |
| Routers: page faults of a growing heap (overlaps) | 1.7 | 0.1 | The simulator sets `GOGC=300`, and the heap had not reached its goal | Two sources of garbage removed |
| Routers: ranking (overlaps) | 1.4 | 0 | A fifth was allocation | No allocation for up to 16 listeners |
| Devices: handshakes with other hosts, and their statements | 2.5 | 0.8 | New dials need them | Left |
| Routers: `checkReachability` | 1.9 | 0.1 | 0.7 formatted an error that was not used, and 0.4 looked the listener up. Its quiet 0.8 were checks of dead listeners with no circuit, every 3 s for ever. | All three removed |
| Routers: handshakes with controllers and links | 0.3 | 1.9 | Five peers return | Left |
| Devices: the boot clock's system call (overlaps) | 0.9 | 1.3 | About ten in each step, and a `Reachability` causes a step | Four fewer in each, and fewer steps |
| Devices: `superviseSearches` (overlaps) | 1.2 | 0.3 | Each step visits each stalled listener | Left |
| Routers: new tickets | 0 | 1.0 | Already paced | Left |
| Routers: decoding five copies of a status | 0.9 | 0.8 | | Left |
| Routers: garbage collection | 0.1 | 0.9 | | Left |
| Routers: writing the state file | 0.8 | 0.2 | Not traced | Left |
| Routers: reports of a takeover | 0.5 | 0.1 | | Left |

Resolves cost the routers only 0.6 cores more, so the guess that every device resolves every service again was wrong.

**The bug.** A controller that loads a snapshot knows no history, so it announces its last change as its last loss. A survivor announces the true one. Both are valid upper bounds.
A replica took the head of whichever controller was first with each index, so its loss index alternated, and each change counted as a loss: a scan of all listeners and circuits once a second, and a write of the feed's file.
One restart of one controller was enough. A replica now keeps its own bound unless the new one is beyond its index. The sign in the profile was a scan that never reached `Evaluate`.

**Checks share their instants.** From 2 s of silence on, the check of a listener whose egresses a controller has found lost is moved back to the last whole second before it. Each router has its own phase.
`TestChecksOfLostListenersShareTheirInstants` warns a device of 20 listeners at 2 instants or fewer, where it took 20. No interval between checks grows, but which check first passes a threshold changes.

**A new listener is no news to a watcher** while another takes dials and no stream has asked for a missing binding. Every device that had dialed a service since the fire was its watcher, and those notices were 79% of `notifyClients` at the return.
A device that holds an offer still gets `OfferOutdated`, which causes no step. Cost: a device of v0.4.1 finds the returned host at the next refresh of its offer, as it finds any other new host.

**Steady cost.** Two sweeps visited every listener every 5 s (0.5 cores), and now visit those with state. The simulator scanned every idle stream each second, and now does so only after a reset.

## What is known of the gain

Nothing at full size: these changes followed the last run. Old and new ran side by side, once, with 10 access routers and 1,250 services on four shared cores. That saturated the cores, so both runs were void, and the profiles have few samples.

| Access routers' CPU, ms | Before | Now |
|---|---|---|
| `enforceLosses` and the feed's file, 12 to 40 s after the return | 740 | 0 |
| Writes from timers, in the 10 s after the fire | 170 | 70 |
| `checkReachability`, in the same | 110 | 60 |

Alone on those cores, each version had one valid run. Both passed P5, F2 and F3, failed no connect, and did not differ beyond noise: p99 was 232 and 206 ms after the fire, and 287 and 383 ms during the return.
The old one did not show the bug that time. Another run of the new one, while other work loaded the machine, was void and failed P5 and F3.

## Not built

- **Delaying `OfferOutdated` for good news** would save one write for each offer at a return. Bad news must then overtake it, at every place that changes a rank.
- **The boot clock from the vDSO,** as the monotonic clock plus a cached offset, would remove the remaining system calls. Tokens expire on that clock, and a new offset could move it backward.
- **The closes of a lost region's circuits,** 15 to 19 s after the fire, are the next burst. The simulator dials again for each, and a transit router dies at 20 s.
- **Slow machines.** On the worst machine of the second run, every function took up to twice as long as on the best, TLS handshakes too. It had no feedback loop of its own.
