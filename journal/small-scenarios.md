# The small scenarios after the redesign of failover and admission

All 22 ran with seed 1 on a shared 32-core machine. v0.3.0's figures, under the same simulator, are in brackets.

| Scenario | Commit | Verdict | Figures |
|---|---|---|---|
| `router-deaths` | 9f0bfa8 | Passes | Gap p99: transit and egress 82 to 218 ms; ingress 247 to 432 ms |
| `host-speaks-first` | 9f0bfa8 | Passes | 204 and 231 ms [182, 188]; after an ingress's reset 826 ms [546] |
| `no-controller`, `site-cut-off` | 9f0bfa8 | Pass | All 14,953 and all 3,990 connects served for 302 s |
| `region-loss` | 9f0bfa8 | Passes, and misses its 400 ms | p99.9 501 ms [539]; p99 497 ms [366] |
| `site-outages` | 9f0bfa8 | Void three times, for lag | The first run also failed P5. p99.9 around the pause 1,928 ms [732]; 5,742 connection attempts after a power cut [1,289] |
| `overload` | Several | **Regresses** | See below |
| The other 15 | Before the throttle for full lines | Pass | `hot-service` has a gap p99 of 532 ms, and `busy-site` of 398 ms |

## Fixed

| Fault | Commit |
|---|---|
| At a cut-off site, a device that had not dialed yet moved to a router that could not confirm its session. 13 connects failed. | 213b22c |
| Probes with no link used up the probe credit, so dials took up to 9 s after the line returned. | c3f6da5 |
| The throttle for full lines failed dials for 5 s after a brief stall. | 9f0bfa8 |

## `overload.yaml`

[The cause was found later](starved-links.md), and the suspect below was only the smaller part of it.

| Processors | v0.3.0 | Now |
|---|---|---|
| 4, shared by all processes | Passes | Void, and P5 fails in both runs, with stalls of up to 11 s |
| 8, with `--pin device/east=3,device/central=1,device/west=1`, on a busy machine | | P5 fails |
| The same on an idle machine, at 9f0bfa8 | No connect fails; p99 4.2 s | Passes twice, but 46% and 62% of the connects in the overload fail |

Repeated opens, pings and probes stay at several times the useful traffic for about 10 s after the load falls. The cause is not isolated.
The scenario starves the process that holds the devices, and the SDK no longer has the gate that held such a process's work back. That is the first suspect.
The benchmark of one overloaded node does not show it, because its clients have processors of their own.

[The main cause was found later](starved-links.md).

## All scenarios on 1c46234

Each ran once with seed 903: the small ones on virtual machines of 3 or 4 cores, `hot-service` on 10 cores, and the five of the reference network at scale 0.04 on those 10. 25 of 28 passed.

| Scenario | Result |
|---|---|
| `region-loss` | Void on 4 cores, with no failed connect. It showed [a wait of 8 s](region-loss.md#early-data-at-a-dead-ingress-waited-for-its-close). It passed on 10. |
| `site-outages` | Void on 4 cores, with no failed connect. 2ae6038 passed on 8. |
| `overload` | Passed on 8 cores, with 98 refusals. **On 4 it is void, with a generator lag of 14 s, and fails P5.** |

`hot-service` passed, but its gap at the reset transit router had a p99 of 536 ms. With seed 902, 1c6eded had failed P5 there twice on busy machines, and passed on an idle one.
