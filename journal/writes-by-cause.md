# Socket writes by cause

## Problem and method

At full size a connect took 47 to 56 socket writes, and as many threads waited for a core as ran. The aim was 25 writes, and half of the CPU.

A throwaway counter attributed each write to its first frame that could not wait. The load is that of `region-fire.yaml --scale 0.02` for 25 s, with no faults and a fifth of the initial circuits.
The 4 cores were shared, at a load average of 70 to 200, so the counts are reliable and the times are not. TLS handshakes and Raft add about 2 writes that this counter does not see.

| Writes for each connect | 204620c2 | Now | Why the rest stays |
|---|---|---|---|
| Echoes of the scenario's probes | 12.2 | 12.3 | The application's own frames |
| The open on its first route, and the reply | 8.9 | 9.1 | The same |
| The second copy of the open | 3.5 | 3.6 | See below |
| The close, its acknowledgment, `CloseChannel`, and late acknowledgments of replies | 5.3 | 2.2 | Nearly all are on the device's own hop, which has nothing to share |
| `Resolve` and `Offer` | 1.7 | 1.4 | A device's first dial of a service |
| Pings and their answers | 4.1 | 3.5 | The bound on detecting a silent router. The fall is that of idle devices, which ping less often. |
| Statuses, heartbeats and reports | 6.2 | 6.2 | Each of five controllers judges each router, and the reverse |
| Probes of hosts, and acknowledgments of statements | 2.7 | 1.1 | One answer for each probe |
| Probes of links | 1.4 | 1.2 | Mostly idle links between transit routers |
| Audits and the rest | 0.9 | 1.1 | |
| **By the simulator's count,** two runs each | **48.7; 48.9** | **43.8; 43.7** | |
| CPU of all processes, ms | 10.4; 10.0 | 10.0; 10.0 | |

The column "Now" predates the removal of the delayed close, described below. Without it the count is **46.4 and 46.4**.

**Both aims are missed.** The first two rows alone are 21 writes. The gain in CPU is within the noise here, although that build also has other changes of the same day.

## Changes

`TestWritesForEachConnect` counts the writes of one busy ingress in simulated time.

| Change | Gain, in writes for each connect | Cost |
|---|---|---|
| A close with nothing left to deliver travels as background from the ingress on | 2.5 | On busy hops the server reads EOF up to 400 ms later for each. **Removed.** |
| A background frame waits only on a hop that alternates among flows over 2.5 times a second | None. It saves about 1.5 timers on devices' hops, and a sole stream's close waits nowhere. | A few writes that a timer would have merged |
| The host's acknowledgment of a close ends the circuit at the ingress | 0.6 | A flag, and a field in `Welcome` |
| The acknowledgment of a statement travels as background, and so with the reply | 1.0 | The statement precedes further opens until then. |
| An egress's probe that is due leaves with the open, not from a timer | 0.5 | None. Its comment had claimed this, and only the simulation did it. |
| Background frames do not count toward a link's next probe | 0.2 | Fewer samples of a link that carries only audits |

## What went wrong on the way

- **The close was first a background frame from the device on.** A process that exits after `Close` would have lost it. It now leaves at once, and the ingress changes its class.
- **The report of a lost client then overtook that close** on the other route, and the host reset a complete stream. That report now waits for 1 s. A close in the data class needs this too: with v0.4.1 on either side, 1 to 4 of 30 programs that exited right after `Close` left the server without EOF.
- **The first rule for a busy hop counted frames.** One stream's own data then made every hop busy, and its close took 1.2 s on an otherwise idle network.
- **An audit of a host that had just died ended the ingress's wait for an answer,** so the next dial was late. Audits no longer wait on idle hops, which exposed it. A background frame now answers no open.

## The delayed close was removed

A client cannot know whether its server acts only at EOF, or holds a lock or a slot until then. On real processes, with 4 other connects a second on the hops, 20 closes each:

| The close travels as | From `Close` to EOF, median and longest | Writes for each connect |
|---|---|---|
| Background (commit "Let closes and the acknowledgments of statements share other writes") | 252 and 608 ms | 43.8 |
| **Data, as in v0.4.1** | 0.4 and 4 ms | 46.4 |

The delay was longest at a moderate load, where a hop counts as busy and the next frame is far off. It had saved no measurable CPU. A server that takes one connection at a time was not slowed, because the next open pushed the close out.
Nobody waits for the acknowledgment except `Shutdown`, which asks again, so that stays in the background class as far as the ingress.

The same review found two faults of `FlagFinal`:

- **`Shutdown` up to 400 ms after the ingress had ended the circuit opened a new one.** The acknowledgment still waited on the device's hop, and the `CloseChannel` that answered the repeated close overtook it. The ingress now sends it as data.
- **The ingress ended any circuit on the host's flag,** which a transit router can set. A device of v0.4.1 would not have noticed. The client's own close must now precede it.

`TestSimulationWithClose` runs the random faults with `Close` and `Shutdown`. 600 seeds passed.

## Not built

| Candidate | Saves | Why not |
|---|---|---|
| The copy of an open only after the first route's round trip | Up to 3.6 | It delays exactly the connects that meet a silent death, which are the slowest 0.1%. [A hedge at the device](connect-cost.md) took that figure from 97 to 390 ms. |
| No ping while a connection has traffic both ways | About 1.2, estimated | Only a `Welcome` tells a device of some states of its router. |
| A report's reply with the next status | About 0.4 | Replies must keep their order, and a revocation's is urgent. |
| Statuses from the owner alone | About 2.5 | [As before](wake-ups.md) |

## Where the CPU is

In that load Go's scheduler has 30% of the samples, socket writes 12%, and no function of the product over 5%. With `GOMAXPROCS=1` in every process the same build took 7.4 and 7.1 ms for each connect in place of 10.0, at the same latency.
That is a setting of the simulator, whose processes need their other processors in a fault's burst, so it was not changed. A router that raised and lowered its own `GOMAXPROCS` might gain as much. It was not tried.
