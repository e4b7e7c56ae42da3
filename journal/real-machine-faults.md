# Faults on separate machines

## Problem

Killing a process leaves the page cache intact, so no test on one machine can show a missing fsync. And the
deployment guide and the runbook had never been followed from empty machines.

## Setup

Ten virtual machines with 2 cores each, at commit 8bd8454. Five controllers (east 3, central 1, west 1), two machines with an edge and a
transit router each, one for the clients, and two spares. Added round trips: east to central 20 ms, east to west 60 ms, central to west
40 ms. Traffic went through software tunnels, so the latencies are indicative only. A power loss killed a machine's processes without closing
their connections and dropped its unsynced writes. There was no systemd, so the units' commands were run directly, and the units remain untested.

One run of 304 s, with every answer recorded:

- Five HTTPS writers, one for each original controller, and one loop of `holdfast apply`. Each write created a service with a unique name.
- A reader that picked a random controller and sent `min_index`, and a loop of `holdfast get`.
- A loop of `holdfast login`, a loop of new connects through `proxy` and `host`, and one stream of random bytes compared by SHA-256.

The load was closed-loop and light (55 acknowledged writes a second on average). It tests correctness, not capacity.

## Faults and results

| Fault | Times | Longest gap between acknowledged writes |
|---|---|---|
| Power loss of the leader | 2 | 0.8 s |
| Power loss of three controllers, for 5 s and 3 s | 2 | 5.9 s |
| Power loss of all five, for 2 s | 3 | 3.0 s |
| The leader can send but not hear, for 8 s | 1 | 1.7 s |
| The leader can hear but not send, for 8 s | 1 | 1.1 s |
| A controller's machine replaced: empty disk, same credentials | 1 | under 0.5 s; it voted again about 2 s after its start |
| East partitioned and destroyed; forced recovery 23 s later | 1 | 23 s |
| Four of the five disks capped at 200 IOPS; power loss of all five and then of each router machine; a majority back after 16 s | 1 | 18.2 s |
| The same caps; power loss of four, a majority back after 3 s | 1 | 6.4 s |

A linearizable listing at the end was compared with the record:

| Answer to the write | Count | Present |
|---|---|---|
| Acknowledged | 16,717 | 16,717, each with its own index |
| `NO_QUORUM` | 1,169 | 0 |
| `OUTCOME_UNKNOWN` | 10 | 3 |
| No answer: the connection broke or the writer's 8 s timeout passed | 25 | 12 |
| No controller reached, or `NOT_READY` | 967 | 0 |

- The slowest `NO_QUORUM` took 795 ms over HTTPS, and 945 ms through the CLI including process start. That was little slack under 1 s; the quorum timeout was then 700 ms.
  One `OUTCOME_UNKNOWN` through the CLI took 1.14 s.
- No index went backward in 5,937 reads. Another 57 were refused with `STALE_REPLICA`.
- All 1,579 connects succeeded. Four took 3.1 to 5.8 s: the proxy retried while all five controllers were down.
- The stream's checksum held over 85 MB. It stalled once, for 5.7 s, when its edge router lost power with all five controllers down.
- Between the loss of east and the recovery, 73 logins and 90 connects ran and none failed. The slowest connect took 241 ms, against 242 ms just before.
- `cluster recover --confirm` took 68 ms and adopted one write that had been in flight. Three new members voted within about 2 s of their start.
  A block made without quorum was committed afterwards.
- Four writes were acknowledged with `region_durable: false`: one as a one-way partition began, three right after the recovery.

## What went wrong

1. **Two routers could not start after a power loss.** `router init` synced the credentials but not `router.yaml`. After the power loss, both
   routers on one machine exited with `expected one YAML mapping`, the error for an empty file; the files themselves were not inspected. The copies on
   the other machine, where a controller was syncing its log, survived. Config files and `ca.pem` are now synced, and the guide runs `sync` after
   its `cp`. The fix was checked with `strace`, not with another power loss. The loss was easy to miss, because every connect still succeeded:
   only the `ROUTERS` column of `cluster status` showed 2 instead of 4.
2. **Logins failed while a controller was up.** 20 of 810 logins failed. 14 met all five controllers down. The other six came after the recovery, with
   only a new member running: the identity file still listed the original five, since only a certificate renewal updated it. `login`, `services` and
   `cluster status` now fetch the member list after they print their result, at the cost of one round trip. They rewrite the file only when the
   list has changed. Rewriting it on a timer was rejected, because one run under `sudo` would change the file's owner.
3. `cluster status` showed the countdown as both 9m42s and 9m43s, and warned twice about one block.
4. The runbook did not say that indexes jump to 13 digits after a recovery, or what an adopted uncommitted write is.

Trying the other commands on `holdfast dev` found these, all fixed:

- `enroll --out FILE` replaced an existing identity file without asking. With `admin.pem`, that destroys the only admin key.
- `audit --type` with a misspelled type, and `proxy --service` with a misspelled service, ran without a word.
- Enrolling with a reusable key and no `--name` said only `name is empty`. A wrong argument count did not show the expected arguments.
- A node config file with a byte order mark was refused as `unknown field "version"`, and a no-break space as `unexpected key name`.

Fixed later: `explain` said `0 of 0 terminators are online` for a service whose hosts had withdrawn, while `get terminators` listed them
as offline. It counted only announced terminators. Not fixed: completion knows commands, flags and kinds but not object names.

## Power loss again, at 00b8847

Seven virtual machines with no added delay: five controllers, one edge router, and the clients. For 110 s, ten HTTPS writers created uniquely named services,
one loop opened connections through `proxy` and `host`, and one stream echoed random bytes.

The power failed at one controller, at all five, at three and then the only router while they were down, and at all five with their disks capped at 200 IOPS. Each outage lasted 1 to 10 s.

| Answer to the write | Count | Present in a linearizable listing at the end |
|---|---|---|
| Acknowledged | 16,624 | 16,624 |
| `NO_QUORUM`, the slowest in 502 ms | 584 | 0 |
| `OUTCOME_UNKNOWN` | 3 | 3 |
| No answer | 504 | 20 |

All 1,585 connects succeeded, also while no controller ran. The slowest took 1.6 s, and so did the longest stall of the stream, whose 23 MB were intact. The router was down for 1 s.

## Power loss and the access log, at 3cf3f32

Six virtual machines: five controllers, and one with two routers, `host`, `proxy` and the clients. For 130 s, ten HTTPS writers created two services in each write,
three loops opened connections, and one stream echoed random bytes. The load was closed-loop.
The power failed at one controller, at all five, at three, at all five, and at all five with their disks capped at 200 IOPS. Writes paused for 0.6, 3.8, 6.7, 3.9 and 8.2 s.

| Answer to the write | Count | Present at all five controllers |
|---|---|---|
| Acknowledged | 19,700 | 19,700, each with its own index |
| `NO_QUORUM`, the slowest in 493 ms | 186 | 0 |
| `OUTCOME_UNKNOWN`, the slowest in 648 ms | 4 | 1 |
| No answer | 539 | 15 |

No write applied in part. All 7,388 connects succeeded, the slowest in 19 ms, and the stream's 25 MB were intact. The routers kept their power in this run.

A reader sees an event before it is synced, so a client cannot know which events must survive. The log syncs every second.
An event therefore counted as synced if its controller still answered, on the same TLS connection, 2.5 s after the event was read.
All 26,993 such events were unchanged at the end, and every controller had recorded its gaps as `dropped`.
The final logs held 7,390 circuits, which is the number opened: the connects, the stream and one first probe.

## Power loss, at 1c6eded

Five controllers and a client's machine, for 130 s. Ten loops of `holdfast apply` created two services in each write, beside a loop of connects and one stream.
The power failed at one controller twice, and at all five three times, the last with their disks capped at 200 IOPS. Writes paused for 3.0, 3.2 and 3.6 s.

| Answer to the write | Count | Present at all five controllers |
|---|---|---|
| Acknowledged | 3,289 | 3,289 |
| `NO_QUORUM` | 11 | 0 |
| `UNAVAILABLE` | 158 | 0 |
| `OUTCOME_UNKNOWN` | 14 | 9 |

No write applied in part. All 1,406 connects succeeded, and the stream's 14 MB were intact. The router kept its power, and the access log was not checked.

The same plan ran again on 1c46234. All 3,626 acknowledged writes were at all five controllers, as were 2 of 16 with an unknown outcome, and none of 165 that were refused.
None applied in part. Writes paused for 2.7, 3.0 and 3.0 s, all 2,157 connects succeeded, and the stream's 23 MB were intact.
