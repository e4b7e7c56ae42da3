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

One run each, seed 1, on 8-core virtual machines. The changes went in together, so no figure here isolates one;
`repair-pacing.md` isolates some at small scale.

| Run | Machines | Code | Warm p99 / p99.9 after the fire | Failed connects |
|---|---|---|---|---|
| 1 | 45 | first version | void: the simulator stopped both survivors at 55 s, when a busy worker did not answer a query | |
| 2 | 70 | probe and link damping, takeovers spread | collapse from 60 s | nearly all after 70 s |
| 3 | 70 | all of the table | 1,448 / 2,691 ms | 0 of 2,995,996 |
| 4 | 70 | one reroute request for each crashed egress; load-aware choice of controller | 1,975 / 3,217 ms | 0 |

## Wrong guesses

- Run 1 looked like a product collapse. The survivors' CPU profiles both ended at 55.1 s, which gave it away.
- After run 3 the tail seemed to come from the central survivor, which 80% of routers prefer, and from its reroute
  requests. Run 4 addressed both and was worse in that window. (It did improve the fire's takeover and the
  lone-survivor window: p99.9 900 to 458 ms, though run 3 was also being profiled.) The logs then showed hundreds
  of false link failures on five transit machines, and those machines' virtual network ran at 55,000 to 70,000
  packets a second each way, about its limit, before any burst. Two to four transit routers shared each.
