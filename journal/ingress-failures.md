# An ingress that is heard, or that dies unnoticed

## An ingress that carries nothing

A client left its ingress only when that was silent. With the ingress's links cut and a healthy second router, a dial ended in `OUTCOME_UNKNOWN` after 10 s and a stream was reset after 48 s.

There are three kinds of evidence, of different strength. Each makes the attachment unhealthy, and the existing selection does the rest. Times are from the simulation, for a client's write.

| Fault | Evidence | Delay |
|---|---|---|
| The router has lost its links | It says so in its `Welcome`. Idle clients and hosts move too. | 0.5 to 0.7 s; 0.9 s for a host's write to an idle client |
| It does not hear the device, which still receives data | A ping after an overdue answer has no reply for 1 s | 1.1 s |
| It withholds frames | An answer is overdue for 2 s, and no stream has received anything | 2.5 s |

The third cannot be told from a slow host, and moving adds load to that host. So it is slow, an offer that calls the listener offline overrules it, and a device makes one such move in a backoff of 16 s to 5 minutes.
A host that paused for 7 s caused at most one move and one return.

Trying only the overdue stream through the other router would avoid most false moves. It was not built: a host that recovers during the trial still causes one, and a stream on trial is a new state for every loop that moves streams.

The first version missed a host that speaks first: an ingress with only idle clients probes its links every 3 s (seed 1832 of the random faults, which now cut all links of a router).
A transit router now probes the link over which it passes a host's repair, and the ingress probes all its links when a controller reports one lost.

Four of 4,800 further seeds failed when the links were cut in one direction. The router still heard its neighbors, and any byte counted as proof of a link. A link is now up only while
its probes are answered, within about 0.9 s, and the client moves in 1.2 s. After that 6,000 other seeds passed.

## An ingress's reset

`router-deaths.yaml` at 9cd7afc, seeds 91 to 93, on 6 cores. The p99 of the data gap was 775, 459 and 451 ms where the device sends, and 479, 353 and 314 ms where the host does. **One run still misses 600 ms.**
One device alone resumes in 50 to 85 ms in the simulation, and its pending data travels with the resumption. The rest is about 375 devices and their routers doing TLS in one process of 4 processors:
0.8 s of handshakes and 0.3 s of dials in the profile, with no single large part. Nothing was changed.

## An idle client and a silent ingress

T4 asks for 600 ms whichever end sends. An idle client finds a silent ingress at its 10 s ping, and a host's message waits for that. No cheap mechanism exists, for this reason:
a client accepts no connection, so news reaches it only on one that it has opened, and the dead router sends nothing. Either the client probes, or it holds a second connection.

| Mechanism | Delay | Cost for 300,000 idle clients |
|---|---|---|
| A ping every 300 ms | 195 to 445 ms, simulated | 2 million writes a second. The whole reference load has 675,000. |
| A standby connection, on which that router passes on the controllers' notice | About 1.8 s: 1.25 s of silence, and a status | Twice the connections, and 60,000 writes a second |
| A standby connection, which the host's repair reaches | Perhaps 400 ms | The same, and a second confirmed session, ticket and route for each circuit. The host must learn each client's standby. |

Only the last two rows' costs are low in packets, and neither helps a site with one router. The second misses the target, and the third doubles the state of every ingress for one kind of message.
So the first is an option, `WithIngressCheck`, for the clients whose hosts send urgent messages. It pings only while the client has a stream and another router.
A stream with periodic messages needs no option: the client [predicts the next one](device-machine.md).

## A late login

Seed 45243 left a client unable to dial one service until its next login. It had given up a login at one router, logged in at another, and presented that token to the first, where the late reply then replaced it.
That token listed the service and the client's did not, so no controller signed a grant. A client that receives the reply to a login that it has given up now presents its token again.

## A second loss of the links

Seed 51038 cut a router's links twice in 13 s, and the second time a write waited over 2 s. The answers to the first outage's probes had counted as round trips of seconds. Seed 62024 did the same with a first cut in one direction.
The first answer after an outage now causes a new probe, and only that gives a sample. So a link that has only become slow still adapts.
