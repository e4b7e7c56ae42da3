# The access log

## Problem

No successful connection was logged. The log must take 15,000 circuits a second, be bounded on disk, answer "what did this scanner
reach?" in about a second, and never delay a connect.

## Options

Only the last was built, so the figures of the others are estimates.

| Option | Why not |
|---|---|
| JSON lines, rotated | About 330 bytes an event, so 1 GiB holds under 4 minutes of the peak, and a search reads all of it |
| Pebble, with an index key for each subject | Five keys an event, and compactions on the disk that Raft syncs |
| A Bloom filter for each write | At low rates a write holds one or two events, and a search visits millions of filters |
| **Segments of 2 MiB, each with a time range and one Bloom filter, compressed when full** | Chosen. The open segment is searched in memory |

A short circuit is one event, not two: the router reports its open and its end together, and the end has every field.

## Measurements

`BenchmarkAccessLog`, 13.5 million circuits (15 minutes of the peak) of 300,000 devices to 2,000 services. One run, with a warm page cache,
on 32 cores with a load average of 50 to 70.

| | |
|---|---|
| Recording, with the generator | 3.4 µs a circuit, none dropped |
| Disk | 45 bytes a circuit |
| One device: all, or the last 10 minutes | 238 ms, 158 ms |
| A name or a type that is absent | 53 ms, 49 ms |
| One service: the last minute, or all | 254 ms, 4.0 s. It is in every segment, so the filter skips none |

`holdfast-sim bench login --rate 8000 --cpus 4 --scale 0.2 --duration 6s`, alternating with a build that has no observer, on the same busy machine:

| | CPU µs a login | p99 ms |
|---|---|---|
| With presence and the log | 185, 229, 244 | failed (7,407 a second), 2.1, 4.5 |
| Without | 213, 225, 205 | 102 (7,931 a second), 9.7, 42 |

The noise exceeds any difference. That benchmark sends no device reports; [presence](presence.md) has their cost. The highest login rate and
`region-fire` have not been compared with and without the log.

## Wrong guesses

- **Storing logins.** The first version stored every type. `TestLoginsMakeNoDiskWriteAndNoPeerCall` failed, rightly: a login must not even queue a
  write. Logins are only streamed, and presence shows a device's session.
- **An acknowledged report is safe.** The owner acknowledges before it syncs, so a power loss would have lost circuits without counting them. Delaying
  the acknowledgment would put the disk into a takeover. Instead the ingress keeps 5 s of what was acknowledged, and repeats it to a successor.
  Readers omit duplicates by circuit and phase, which a missed acknowledgment needs anyway. `is_open_repeated` keeps such a circuit counted as delegated.
- **One store.** A flood of circuits would have displaced the record of who changed a policy. Changes have a sixteenth of the size to themselves.

Backpressure was considered for the backlog after an outage. Delaying replies bounds nothing, because 4,000 routers may each have 4,096 entries in
flight, and refusing a report starts a new epoch. The queue holds about a million circuits, and counts the rest.

## Full disks, stops and deletions

| Fault | Cause | Now |
|---|---|---|
| A full disk erased synced events | After a failed write the open segment was created again, which truncated it. After a failed seal it was deleted. | The store remembers the end of the last whole chunk and writes there again. A failed seal changes nothing. New events wait in the queue, which counts what it drops. |
| A nearly full disk shrank the log to 16 MiB | Deletion aimed at 512 MiB free | The log keeps its size, and only rotates |
| A gap that a full disk cannot record | | The next start records it |
| SIGTERM lost a tenth of a router's recent events | It just closed | It disconnects its devices, so that they move at once, then waits up to 3 s for the owner, and saves the rest in `router-state` |
| A router's crash left no trace | | Its next start says so, and its owner counts the circuits that got no end |
| A deleted device was `#2` | Reports have IDs | The controller keeps deleted names for 30 days |

My first marker of an unclean stop was a file that a start creates and a clean stop removes. The seeded test found that a start which cannot create files then loses events silently.
It is now the other way round, so the unsafe state needs no space. A second, permanent file keeps v0.3.0's directories from reading as a crash.

Routers could have sent names with each record instead. That costs every record two strings for a rare case, and they don't know the host's name.

Destinations stay out of the access log. Sealing them to controllers would need a key and a field in every open, while the host and the gateway already know them and have logs.
