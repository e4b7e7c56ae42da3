# The device as one machine

The machine has since been [split into parts](client-parts.md).

## Problem

The SDK of v0.2.0 was 2,900 lines of goroutines with nine mutexes. A dial passed through six retry layers, each stream redialed alone, and each
listener polled a dead router alone. No simulation could run it. The symptoms:

- 2,400 streams to a dead host turned 40 dials a second into 6,700.
- After a 4 s pause, 200 devices attempted 1,065 connections.
- A device that only received noticed a dead ingress after 11 s.
- Among 100 unreachable routers, 8 of 12 new devices failed their first request.

## Choice

`device.Machine` is sans-I/O. Inputs record facts, and one `reconcile` compares what is needed with what exists. Each kind of request has one
`retry` value: the session, the keys, the view, each service, each listener with lost streams, each router, each binding. A warm dial skips
`reconcile` and sends one frame.

One backoff (0.64 to 32 s) serves every request. A waiting caller divides its delay by 32, so that callers share a budget without a second timer.

| Option | Why not |
|---|---|
| Callbacks that start the next step | Each failure then needs its own way back, which is how the six layers grew. |
| Sending a resumption right behind its Resolve | It saves one access round trip, but every stream to a dead host then gets its own refusal. Failover meets its limit without it. |
| A standby connection for each client | It doubles the routers' connections for 300,000 idle clients. |
| A full handshake to rank a router | A TCP connection gives the same number. `HandleReachable` also lets the machine refuse TLS to all but the needed routers, which a 64 kbit/s line requires. |

## Noticing a dead ingress

A stream that only receives has nothing overdue. Pinging whenever an active stream is silent for 200 ms would cost 5 pings a second for a stream that
gets one message a second. The channel predicts instead: it checks the router 60 ms after a burst of three segments stops, and 60 ms after one and two
more of its last pause. A steady stream causes no ping. Three segments, because two copies of a reply would otherwise cause a ping for each connect.

The margin of a ping is only 100 ms. That is safe because suspicion closes nothing and moves nothing: another router must answer while this one
still does not, and on a busy line its handshake waits in the same queue.

`router-deaths.yaml`, seed 1, one run on a busy machine, p99 of the data gap:

| Ingress | Device sends | Host sends |
|---|---|---|
| Silent | 315 ms | 393 ms |
| Reset | 187 ms | 209 ms |

## What was wrong at first

The figures are single runs with seed 1. The router changed between the two runs of each pair, so the gains are not the device's alone.

| Guess | What happened | Change |
|---|---|---|
| Doubling the wait for each late handshake is enough | `site-outages.yaml` made 4,829 connection attempts for 1,200 devices in a 5 s freeze. The freeze also outlasted the 5 s close timeout. | Four times the wait for each late or silent router, and 8 s to close: about 1,900 attempts, with 600 of the devices sending. |
| Streams whose host is offline count as waiting callers | `host-loss.yaml` had 54 controller dials for each connect, and 27 after the hosts' return. | They use the background delays: 10, and 1.3. |
| The transport's 10 s handshake timeout suits a host | In the same scenario 2 of 6 hosts dialed just as their router restarted, got no reset, and bound 10 s late. | A host's handshake with a preferred router gets 250 ms plus four round trips, and four times that on each retry. Clients keep the long timeout, because abandoned handshakes would feed a login storm. |
| A forbidden router can be retried with the usual backoff | A client cannot test a router without moving there. It changed its ingress 62 times in 5 simulated minutes. | It avoids the router for 5 minutes, unless nothing else is left. A host's bind is a harmless test, so hosts keep the backoff. |

## The loss of a region

`region-loss.yaml`, seed 21, warm connects, one run for each row on a busy machine. The simulator repeats a request after `OUTCOME_UNKNOWN`.

| Change | Failed | `after_fire` p99 / p99.9 | `after_return` p99 |
|---|---|---|---|
| None (another machine) | 254 | never | 2.3 s |
| A silent dial resolves its listener, and gives up at once if that is unlisted and another exists. A better router must pass a trial Resolve before it becomes the ingress. Offers are dropped with the ingress. | 41 | 7.4 s / never | 79 ms |
| Tickets mark a listener whose egresses are all offline (`is_retained`). A Resolve is overdue after 60 ms, not 250. | 0 | 2.4 s / 5.5 s | 72 ms |

A cold connect with a dead first router fell from 454 to 303 ms (p50), because the second is tried after 100 ms, not 250.

The goal of 400 ms at p99.9 is missed. A connect that meets only a dead ingress takes at most 350 ms. But 1.4% had sent early data toward a host that died, and
a controller needs up to 5 s to declare routers offline when their neighbors died too. Giving up on suspicion would save about 3 s, and would report
`OUTCOME_UNKNOWN` for a host whose routers only paused. No detector reaches 400 ms without that error. An application that knows its request to be
idempotent can use a deadline, or a plain `Dial`.

## What a router is trusted with

- A relayed directory is not signed. The device takes router addresses from it and adds controller addresses, but drops none of the latter and
  takes no root. If anything else differs it asks a controller directly.
- `is_unsent` is the ingress's word. Refusing to believe it would make every `DialEarly` from a cached offer end in `OUTCOME_UNKNOWN` once after each
  restart of a host. The price is that a compromised ingress can make a device repeat its early data on a new stream.

## Tests that changed

- The scripted TLS routers became scripted routers in simulated time (`internal/device`), which run in half a second.
- "A disconnect before the route is known leaves the outcome unknown" is gone. The device now chooses the listener, so it repeats the open through another ingress.
- Two tests wrote 1 and 4 MiB to a peer that did not read. Windows now grow only as the peer reads, so one reads and the other writes until it blocks.
- A forbidden router may serve from its cache until it hears of the change, so that test waits for the move, and requires that no dial or stream fails.
