# What a lightly loaded node costs

## Problem

After [the event loop's removal](runtime-removal.md), routers, hosts and controllers took 8.7 cores in `before_fire` at scale 0.1, against 7.4 before it and an aim of half.
An idle router woke 43 times a second, and `host` 15 times.

`perf` on `region-fire.yaml --scale 0.04` without faults and with a fifth of its initial circuits, on 8 cores, at 8fe7385. Devices are included.

| Share of all CPU | |
|---|---|
| Go's scheduler: futexes 21%, the poller 12% | 39% |
| Writes, 46 for each connect | 17% |
| The routers' state machines | 6% |
| Hosts' handshakes | 5% |
| Timers of routers and endpoints, with their writes | 3% |

The scheduler's share is partly the simulator's: each delayed frame wakes its process at its arrival, and again from a Go timer.
In a full-scale run the scheduler had 30% of the transit processes, 15% of an access process and 11% of the hottest host, whose handshakes had 52%.

## One driver, with a kernel timer

A Go timer wakes about five threads. A timerfd in Go's poller wakes one, which runs the timer's goroutine itself. The router and the endpoint had a driver each, so
they became one, `internal/wire/driver` (46d93e3). A router uses the timerfd, and so does a client from its first `Listen`. A client that only dials has a timer in 10 s, which is not worth a descriptor.

Voluntary context switches a second beside `holdfast dev`, over 20 s from 10 s after the start, one run each:

| | `proxy` | `tunnel` | `host` | Edge routers | Transit routers |
|---|---|---|---|---|---|
| v0.3.0 | 80 | 29 | 85 | 102 to 107 | 110 to 116 |
| Before | 2.9 | 10 | 15 | 31 to 42 | 51 to 56 |
| After | 2.0 | 8.9 | 8.4 | 16 to 18 | 27 |

The scenario above took 3.42 cores before and 3.12 after, in one run each. **That shows no gain:** the controllers did not change and fell by as much, and minutes later everything cost 30% more.

Go's monitor thread sleeps until the next Go timer or ordinary system call, and only it preempts a goroutine or polls for a busy process. With no Go timer,
a reader whose socket is never empty could starve the others on one core. So a read that follows a large one is an ordinary call. That comes from reading the runtime, not from a failure.

## What did not help, or was not built

| Candidate | Result |
|---|---|
| Kernel timers for the simulator's delays (da91526, removed in 3cf3f32) | Futexes fell from 21% to 16% of the profile, but the run took 4.30 and 4.17 cores against 4.08 just after. I first compared them with the 3.12 above, and wrongly concluded that they cost a third more. |
| Hosting routers link to every transit router (a throwaway change of the simulator's `uplinks`) | 43.7 writes for a connect against 45.3, a median connect of 37 ms against 42, and the transit routers' share of the CPU 15% against 17%, in one run. Few transit routers at this scale understate the gain. An operator can have it with `uplinks`. As a default it needs a rule for which routers count as hosting, or every site with a printer would keep 60 links. |
| Fast statuses from the owner alone | Not built. Statuses and heartbeats are 15 writes a second for each router, a tenth of all writes. A status in 2 s from the others would save 4% of all. But an owner usually dies with its neighbors, and their silence is what keeps a takeover from choosing one of them. |
| Rarer probes on idle links | Not built. They are [0.6 of 45 writes](connect-cost.md) with three uplinks. |
| One digest for an audit | Not built. Audits are 0.3 of 45 writes, and a digest saves bytes, not writes. |

**Half the CPU is out of reach this way.** 29 of the 45 writes carry the application's own exchanges over 4.7 hops, and on a quiet link each is a packet and a wake-up of its own.

## The pipe that woke the monitor thread

After each turn of 8 opens, `overload.AwaitInput` created a pipe and closed it. Those are ordinary system calls, and each wakes Go's monitor thread, which then polls every 20 µs for a while.
In a profile of a transit router at 3,000 connects a second, that thread had 28% of the samples and `AwaitInput` 11%. On Linux it now writes to a pooled eventfd with one raw call, and the thread has under 2% of an ingress's.

The pool was first a `sync.Pool`. That keeps an eventfd for each processor and each concurrent caller until two collections, which take an idle process four minutes: after the busy processes of test/promises, at GOMAXPROCS=32, a router held up to 61. Two are now kept, and a further caller closes its own. One eventfd for all callers would make each wait for the poll of another, which lengthens the rounds that the scheduler measures, so it was not built.
A socket's read is an ordinary call after four that found data, where it was one after each large read.

`bench overload --node transit --peers 1 --rate 3000 --factor 0 --duration 5s`, alternately, on 4 cores at a load average of 200. The later build has the other changes of that day too.

| | 204620c2 | After |
|---|---|---|
| Ingress, µs a connect | 133, 126, 131 | 119, 107, 112 |
| Transit router | 51, 55, 39 | 42, 49, 41 |
| Egress | 46, 55, 38 | 58, 51, 51 |
| Median connect, ms | 39, 9, 137 | 6, 9, 8 |

Two of the three earlier runs were overloaded, which lowers the cost of each connect at the transit router and the egress. So only the ingress's gain is shown by this.
