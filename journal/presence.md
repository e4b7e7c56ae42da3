# Presence, and an explanation that uses it

## Problem

`explain` said "can connect" for a device that had never connected, and while every router was dead. Nothing showed whether a device was online.

## Decision

Routers report devices to every controller, and each keeps its own table. Replicating it through Raft would stop it with quorum, when it matters most.

- A device is online only while its router is, which is judged when it is read. A router's death therefore writes nothing.
- Each entry points to the connection that reported it. A full report replaces that one object, so no set of devices is kept for each router.
- Entries are keyed by the key too, so a stolen device with a replaced key does not make its identity look online.
- Controllers disagree after a restart or in a partition, so the client asks all. The first idea was to take the latest `last_seen`. That is wrong:
  a controller that loses a router just after a device fell silent has the later time, and says "online". The latest *observation* wins.
- The table is saved, because "never connected" would be false after each restart.
- A host that binds without quorum gets no record, and looked "never hosted" once it died. The table remembers such binds for an hour.

Reports first left with the heartbeat. An end-to-end test then failed once, when it explained a device right after a successful connect. A connect or a
disconnect is now reported within 100 ms.

## Measurements

One run each, on a busy machine. `BenchmarkTable`, with 300,000 devices online: 131 bytes a device, 1.0 µs a report, 219 ms a save, 395 ms a load.

A helpdesk identity, 300,000 identities (7 of them connected), and 2 of 5 controllers. Silent faults are SIGSTOP.

| Cause | From the fault until `explain` names it | One `explain` |
|---|---|---|
| Offline | 11.6 s | 30 ms |
| Blocked | at once | 40 ms |
| No policy | at once | 30 ms |
| Site cut off | 1.9 s | 50 ms |
| Host down | 8.1 s; 1.9 s for a router's target | 30 ms |

`get devices` lists all in 1.5 s. The console's routes that scan all identities answer in 30 to 40 ms, so they have no index.
