# Dialing one device by its identity

## Problem

With one shared service, 4 of 10 ssh connections reached the wrong scanner. One service and one policy for each scanner worked, and took 600,001 objects for 300,000 devices.
Three things stood in the way of one service with a million hosts: a ticket sorted all listeners of its service, each listener's record went to every ingress that held the ticket, and each bind was committed as a terminator record.

## The key of a ticket

| Option | Why not |
|---|---|
| A second path: a locate request, a cache of locations, and its own open | It would repeat reachability, resumption, revocation, credit and the saved cache. |
| One ticket for the service, to which each dial adds its host | Ranking and offers visit every listener of a ticket, and a notice of unreachable listeners would tell one caller the hosts of another. |
| A name such as `HOST@SERVICE` in the existing field | v0.4.1 would answer `PERMISSION_DENIED`, which is the wrong cause, and names may have `@`. |
| **A ticket for each pair of service and host** | Chosen. The ingress's `service` and the dialer's `target` only gained a longer key. |

The open still names only a service and a binding, so no frame changed, and egresses and hosts of v0.4.1 work. The ingress finds the host's ticket through the binding.
At first it did that for any client, and a device with an offer from before the service became addressable went on reaching a host without naming it. A connection now has to have been offered the binding under a name.

Safety does not depend on any router. `ListenerStatement.host_name` is signed, and the client requires it to equal the dialed name, which is empty for an ordinary dial.

## Who tells the ingress of a move

Subscribing to each host would reuse the announcements. It costs a message to each of five controllers for each first dial and for each eviction, and state at each of them, to save one round trip in the few cases in which a cached host has moved.
It was not built. The ingress asks instead, when an egress answers `NoListener`, a frame comes through another egress, or the listener is silent. In the simulation, with regions 40 ms apart and no quorum:

| The host leaves both routers | Next delivery on an open stream |
|---|---|
| With a reset, and the client sends first | 110 to 135 ms |
| With a reset, and the host sends first | 25 to 130 ms |
| Silently, and the host sends first | 25 to 600 ms |
| Silently, and the client sends first | Until the host's keepalive notices: up to 4.4 s in these runs |

Everything that had relied on an announcement had to be found. Each of these made a dial to an offline host miss its second:

| Case | Took | Fix |
|---|---|---|
| The target fails its health check, and the cached ticket says that it does not | 1.1 to 1.4 s | A refusal skips the cache at once, and the ingress asks a controller while no listener is healthy. |
| The host exits within 5 s of the loss of its former routers | 5.7 s | `NO_TERMINATOR` for a named host never has a retry delay. A host that is about to bind again has the 0.3 s for which any conclusive error is repeated. |
| The same, after the first fix | 10 s | The dial waited for a notice of the listener's return, and the ingress had nothing new to say. A dial to a named host keeps resolving. |

The last two appeared only with real ssh, because that test killed the host right after a move. The simulation now sweeps that delay.

A host that vanishes silently is not failed within a second. Nothing tells it from one behind a retransmission timeout, and a slow sole host must get its dials late. See [Independent test](#independent-test).

## Cost at a controller

Listeners are indexed by service and host, for every service, so `addressable` can change without moving anything. `go test ./internal/controller/routing -run '^$' -bench MillionAddressable -benchtime 200000x`,
with a million hosts at two of 4,000 routers each, on a shared machine:

| | Records dropped when they are collected | Never queued (`Presence.is_addressable`) |
|---|---|---|
| Heap for each host | 944 B | 777 B |
| The first collection after all have bound, under the mutex | 2,653 ms | under 1 ms |
| Both reports of one host | 4.3 µs | 3.4 µs |
| One ticket with its routes, without signatures | 22 µs | 29 µs, which is noise: that code is the same |

Queued scores would also have used up the budget of ordinary listeners. The drop at collection remains, for egresses of v0.4.1.

With hosts at every site, every edge router would have counted as an egress, whose lost and slow links go to all routers. `PresenceReport.has_only_addressable` prevents that.
The price is that an ingress learns of such a link from the transit router's `Unreachable`, or from a late answer.

## Cost at a caller

Each step of a client visited every target. With streams to 10,000 hosts a step took 672 µs, and a dial has several. Named hosts that need nothing now leave the list, and the step takes 13 ns
(`BenchmarkStepAmongStreamsToNamedHosts`). Ordinary targets stay in it, in the same order, so no seed of the simulation changed.

An offline host does not start a search of other routers unless a partition is likely. Scanners are often off, and each search opens connections.

## The fire

`roaming-fire.yaml` first had a round of roaming before the fire. P5 then had no event: its checker excuses every stream from the first roam on.

At scale 0.01 on four shared cores, with 900 scanners and 15 dials by name a second, no connect failed from the fire until the return, in two runs, and no stream was lost.
A dial by name takes one round trip to a controller and two to its host: up to 176 ms between east and west before the fire, and 383 ms at p99.9 with one controller, which is in the west.

The return of the data center saturates those four cores. The slowest connect then took 2.8 s in one run, and 3.1 s in the other, in which one starved ingress refused 10 ordinary dials with `OVERLOADED`.
`data-center-fire.yaml`, which has one router at each site and 10% fewer connects, took 0.9 s in one run. A profile of the east's access routers shows sockets and TLS, and nothing of the hosts' tickets.

## Early data

One of 1,200 seeds sent early data on a ticket whose listener had been replaced, and ended in `OUTCOME_UNKNOWN` long after the last fault. With no announcements that is the normal state of a cached ticket.
A dial to a named host therefore never carries exclusive data, and `DialHost` takes none. That costs one round trip.

## Independent test

### The return did start a storm

The profile had missed it, because a probe costs only sockets and TLS. Counting frames by type showed it. An egress times a probe from when it was due, so a late router finds all of its hosts slow,
and probes each every 50 to 250 ms. That suits 1,200 hosts among which dials choose. With 900 scanners at 37 routers the probes kept the routers late.
Also, a router learned that a host is idle only from a ping that followed the bind. After each move a host got 75 probes in a minute, and now gets 2.

An 85 s version of `roaming-fire.yaml` at scale 0.01, on four cores of a busy machine, with two runs each:

| | Before | After |
|---|---|---|
| Probes of egresses a second, in the 5 s before the return | 3,190 (already late) and 599 | 435 and 413 |
| The same, 15 s after it | 2,022 and 2,988 | 502 and 519 |
| Slowest connect after the return | Over 9 s in both, and 7 and 18 failed | 4.7 s and 1.4 s, and none failed |

The machine's load differed between runs, so only the counts are firm. Without addressable hosts the slowest connect took 148 ms in one run. The 3,700 `Reachability` notices a second at the return occur there too.
The whole scenario still saturates four shared cores at the return: its slowest connect took 3.1 s before and 5.7 s after, in one void run each, and none failed.
In the first 7 s of the short version, the largest excess over the fire without addressable hosts is now `Welcome` (9,400 against 2,800), segments and pings. Its cause is not known.

One dial to a host that had exited made its ingress ask for the ticket 33 times in the next minute, because the device stayed a watcher. Only a waiting stream repeats the request now.

### A host that vanishes silently

| Option | Why not |
|---|---|
| Fail after 1 s, or after a few measured round trips | No earlier round trip predicts a radio's wake-up, repeated loss or a full queue. |
| Close the connection after the grace of a keepalive | An idle host that misses the close stays offline until its next ping, up to 55 s later. |
| **Report the listeners offline after that grace, until the host's next frame** | Chosen. TCP's retransmission of the probe finds the host's return. |

The first dial fails with `NO_TERMINATOR` after 6.7 to 7.8 s in the simulation, and later ones within a second. Before, every dial for up to 62 s ran into its own timeout. A host that is silent for 6 s still gets its dial.
With a paused process it took 6.8 s and then 0.55 s, and the host answered 26 ms after it resumed.

Withdrawing the listeners was not enough. The ingress had to be told, as of an exit. And the caller had changed its ingress meanwhile, since nothing came through it, so the dial ignored the notice from the former one.

### Names that differ only in case

`Handheld-2.status.holdfast.internal` reached `handheld-2`. ssh and browsers fold the name themselves, so the client cannot know which was meant.

| Option | Why not |
|---|---|
| Refuse to create such identities | It changes a released rule, and the log cannot apply IDNA, whose tables change. |
| Refuse every dial to either | Whoever can enroll a device could cut off another. |
| The listener's statement names the other identity, and a dial from a DNS name fails | Tried. It was up to 20 minutes stale, and no index finds the names that IDNA makes equal. |
| Refuse the bind of `Handheld-2` only while `handheld-2` exists | A new identity would take over from a host that had worked. |
| **Only a name that folding leaves unchanged can be a host** | Chosen. It depends on no other identity, so nothing is stale. The price is that a fleet with upper-case names must enroll again. |

The dot had the same fault: the longest service that the caller may dial won, so `a.east.ssh` meant different hosts to different callers.
A client sees only its own services, so the store keeps the subdomain of an addressable service free.
The log cannot call IDNA, but an addressable name is ASCII, so only the 1,470 characters that map to ASCII or to nothing matter. The store has a fixed list of them, which a test compares with the library.
Refusing every non-ASCII name beside an addressable service needed no list, and would have refused `büro`.
