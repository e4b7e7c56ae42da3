# Congestion collapse at full scale

## Problem

At 1/20 scale the reference scenario met T1 to T6. At full scale (4,000 routers, 300,000 devices, 2 million
circuits, real delays between virtual machines) the fire itself cost nothing, but the network collapsed when 48
hosting routers were killed at 60 s, and was still collapsed at 130 s with no fault active. Nearly every connect
failed. The lone survivor had 134 MB in its sockets' receive queues and 257 MB in their send queues.

The trigger was 400,000 streams that resumed within 10 s, on top of 15,000 connects a second. What kept it
collapsed was five loops, each of which answers lateness with more work. The controller's load shedding saw none
of them, because the queue was in the network and not in its scheduler.

| Loop | Change |
|---|---|
| A hedge away from a *silent* controller is free, and with a status only every 500 ms a slow controller looks silent. The hedge delay was capped at 150 ms, so under load every request went out twice. | The delay follows the latency up to 2 s. A controller that leaves 2 calls unanswered for 500 ms gets no more, which bounds its queue by the number of routers. |
| A controller that was quiet for 1.5 s lost its circuits, and on its return had all of them delegated again: up to 2 million records for each flap. | Releases wait for a silent controller, so its return on the same connection rebuilds nothing. After one false alarm its timeouts triple for 20 s. |
| A request timed out after 5 s and was repeated while the first was still queued. Circuits with no path asked every 500 ms. | 30 s, and the interval grows to 1.5 s. |
| A late probe (700 ms) or heartbeat (620 ms) broke a path. Each switch costs a frame, an acknowledgment, two notifications, a delegation and a reroute. | Probes time out after 3 s, since links report real failures. A link that recovers from silence doubles its timeout. |
| The SDK opened a second circuit after a fixed 200 ms. | The ingress measures its queueing and tells the SDK how long to wait. |

The trigger was also weakened: an idle stream resumes within its idle time, up to 40 s and no longer 10 s. The
cost is that a host that speaks first on a long-idle stream can wait that long after a router crash.

## Runs

Runs 1 to 4 used seed 1, on 8-core virtual machines. The changes went in together, so no figure here isolates one;
`repair-pacing.md` isolates some at small scale.

| Run | Machines | Code | Warm p99 / p99.9 after the fire | Failed connects |
|---|---|---|---|---|
| 1 | 45 | first version | void: the simulator stopped both survivors at 55 s, when a busy worker did not answer a query | |
| 2 | 70 | probe and link damping, takeovers spread | collapse from 60 s | nearly all after 70 s |
| 3 | 70 | all of the table | 1,448 / 2,691 ms | 0 of 2,995,996 |
| 4 | 70 | one reroute request for each crashed egress; load-aware choice of controller | 1,975 / 3,217 ms | 0 |

From run 5 on, each transit router had a machine of its own (130 machines, 632 cores). Latencies are p99 / p99.9 in ms, and no connect failed.

| Run | Seed | Code | Warm after the fire | Cold after the fire | Warm, one survivor | Slowest takeover | T5 | Verdict |
|---|---|---|---|---|---|---|---|---|
| 5 | 1 | ab5eeae | its record was lost | | | | | |
| 6 | 1 | ee655be: [shared packets](shared-packets.md); `region-fire-recover.yaml` | 249 / 402 | 389 / 613 | | | 1,334 | Void: one slow machine missed the start, with 3% of the devices. P5 failed on one link. |
| 7 | 3 | 0753de6: [a repair window](repair-pacing.md#a-window-for-idle-circuits), [measured controllers](controller-choice.md), a faster dial | 226 / 440 | 369 / 725 | 472 / 821 | 5.9 s | 1,125 | pass |
| 8 | 8 | the same | 209 / 350 | 306 / 522 | 238 / 441 | 3.7 s | 809 | pass |
| 9 | 3 | ac0d301: statuses spread | 257 / 460 | 470 / 784 | 162 / 193 | 3.9 s | 1,666 | pass |
| 10 | 8 | the same | 152 / 259 | 227 / 384 | 163 / 205 | 3.7 s | 837 | pass |
| 11 | 3 | fb1ca4a: idle streams wait first, takeovers within 1 s | 184 / 381 | 286 / 607 | 168 / 206 | 3.6 s | 872 | pass |

Runs 7 to 11 used the same machines. A first start of run 7 was abandoned during set-up, because one machine was unreachable.

**Spreading the statuses** (7 to 9, 8 to 10). A controller sent its status to all 4,000 routers at once, twice a second. On a network that carries
about 45,000 packets a second, that is a 90 ms queue ahead of dial replies. I had put the resulting tail down to noisy machines. In 50 slots it
disappeared: p99 before the fire fell from 120 and 118 ms to 95 and 93, and the lone survivor's retransmissions in 40 s from 38,223 to 270. Seed 3's
T1 got worse all the same, because its two seconds after the hosting kill were slower. A status that is sent late carries an old beacon, so it now
gives the beacon's age: routers are witnesses of cluster time. The dial benchmark gained too, which I had not expected: 495,210, 512,331 and 538,391/s before,
and 596,285, 627,138 and 577,116/s after, alternating on one machine. Letting a status wait for a reply would save about a tenth of the packets, but
blurs that age, and was not built.

**Idle streams wait first** (9 to 11, one run each). Long-idle streams resumed at 10,000 a second from the instant of the crash, on top of the active
ones. They now leave the first eighth of their window free. East's warm p50 in the second second after the kill fell from 212 to 111 ms.
The first second is still the worst of the run. The shorter takeover spread in the same commit gained 0.3 s at the second takeover and nothing
at the first, where warm p99 rose to 372 ms for one second.

Not tried: batching an ingress's resumptions into one request, a smaller share of the dials for the nearest survivor, and a real network.

## Wrong guesses

- Run 1 looked like a product collapse. The survivors' CPU profiles both ended at 55.1 s, which gave it away.
- After run 3 the tail seemed to come from the central survivor, which 80% of routers prefer, and from its reroute
  requests. Run 4 addressed both and was worse in that window. (It did improve the fire's takeover and the
  lone-survivor window: p99.9 900 to 458 ms, though run 3 was also being profiled.) The logs then showed hundreds
  of false link failures on five transit machines, and those machines' virtual network ran at 55,000 to 70,000
  packets a second each way, about its limit, before any burst. Two to four transit routers shared each.
