# Stalls of streams on a late machine

## Problem

At full size, streams paused for up to 0.8 s at the 99th percentile after a transit router's silent death, and some intact streams stalled for over 1 s.
The guess was one cause for both: something that happens 2 to 3 s after that death. They have different causes.

## The pause after a death

A trace of each slow message, in a run with 104 routers, showed the device's *grace*. A process that has been late extends its timeouts by four times that lateness, so that it adds no probes to its load.
A device that was 100 ms late therefore sent its first probe after 350 ms in place of 70. A few probes are no load, so a client now handles the first timeout of 8 established streams at once, and of 2 a second, without grace.
A host gets no exemption, because its grace also stands for a backlog at its egress.

The table has the pause in the deterministic simulation, with 10 devices, 16 seeds and a round trip of 48 ms. The stalled processes stop for 1 to 200 ms at a time, a third of the time.

| Stalled processes | Before: half; 90%; 99% | Now |
|---|---|---|
| None | 131; 131; 131 ms | Not affected |
| Devices | 233; 527; 835 ms | 191; 321; 441 ms |
| Devices and their routers | 387; 727; 901 ms | 361; 551; 679 ms |

A second cause remains. A stream keeps its estimate of the round trip when it changes its route. After moves between routes of 37 and 112 ms, its timeout was 240 ms in place of 70 to 150.
A restart of the estimate would also restart the least round trip, on which congestion control depends, so it was not tried.

## Intact streams

In the data center's fire of 817368fd, no stall of over 1 s followed a fault. Of 150, 144 were at one large ingress, most of them while its machine lost 65 to 74% of its time to the hypervisor.
From 92 to 96 s, its pauses of over 200 ms averaged 870 ms, and those at all other ingresses 350 ms.

The same appeared once on one machine, with a site of about 2,500 devices and three busy loops on the two cores of its routers and devices. The large ingress had 439 stalls and the others none.
Its link readers spent 80% of their time handling frames or waiting for the router's lock, and got three to four times the usual number of frames. That suggests a convoy: a link carries the replies to all devices, and competes with each device's reader for every frame.

| Attempt, with the routers' cores taken for 79 to 85% of the time | Stalls at the large ingress | With `sync.Mutex`, in the adjacent runs |
|---|---|---|
| The endpoints' `spinMutex` | 492 | 31 |
| One `driver.Group` for all device readers | 961 | 711 |
| Both | 0 and 1,332 | 1,028 and 873 |

The process was near saturation, and equal runs differed more than the variants did. The readers' time also includes the time for which they were preempted. So the convoy is not proven, and none of these was kept.

### The router's lock

A second series timed each hold of the router's lock, and each handoff from a release to the next hold while a goroutine waited. It used the same site, on a shared machine.

**Slow wake-ups alone cause no convoy.** A patched Go runtime delayed the return from every blocking futex or epoll wait by 0 to 6 ms, in the processes of that region's ingresses. In one run, no stream paused for 200 ms, and handoffs took under 15 ms in 2 s.
The likely reason is that a `sync.Mutex` in starvation mode runs its next holder on the same thread.

**Preemption does fill the lock's queue.** With busy loops on the cores, the lock was held for up to 1.75 s in 2 s, with a mean of up to 1,000 waiters. Holds, which include the holder's preemption, usually took longer than handoffs.

A queue for each link, whose frames of one read share one hold while the lock is contended, did not help and was not kept. The table has the stalls of over 1 s at the large ingress, in alternating runs.

| Duty cycle of the busy loops | One hold for each frame | One hold for each read |
|---|---|---|
| 80% | 7 | 0 |
| 85% | 0, 0 and 0 | 615 and 0 |
| 90% | 615, 638 and 810 | 819, 669 and 764 |

**The load grows while the router is starved.** In the run with 615 stalls at 85%, the large ingress's link frames rose from the usual 1,250 in 2 s to 7,500, at a constant offered load.
In one sampled interval of each of four runs at 90%, 50 to 62% of a starved ingress's link frames had `FlagPing` or `FlagRepair`.
The next experiment should therefore limit the pings and repairs that endpoints send through a late ingress. That these cause the stalls, and do not only follow them, is not proven.

## Slow connects after a death

From 1 to 4 s after the second transit router's death, 0.3% of the warm connects took over 150 ms, and none over 225 ms. Those that were sampled had made one attempt, and most had taken a route through the third region.
The connects of over 400 ms were mostly in the 1.5 s after the first death, which falls into the burst that follows the closes of the lost region's circuits, and in the second after the egresses were killed.
