# Simulating the loss of a data center

## Problem

Every scenario lost either the controllers alone or the warehouses too, so none showed that a region's warehouses depend on its transit routers.
Devices also ran in their routers' processes. They shared the routers' gate for new work, so a router could not be overloaded by its clients, and no figure told the routers' CPU from the load generator's.

## The baseline is b970a67

That commit changes only the simulator. Its controllers, routers and SDK are v0.3.0's, so a gain over it is the product's.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do devices run? | Other machines; other processes of the router's machine | The same machine. A site's LAN has no delay, and a virtual network adds about 3 ms and limits packets. |
| When do they start? | With the routers; once their machine's routers are ready | The second. Refused connections once delayed the configuration by a minute. |
| How is a run pinned? | Lists of processors; a count for each role and region | Counts. They need no parser, and one command works on every machine. |
| How large is a surviving host's machine? | Its share with no fault; its greatest share over the scenario's outages | The second. The central host of the most popular service goes from 3.5% of all connects to 14%. |
| Was a repeat for a dead host? | Ask the SDK where the early data went; ask the ground truth | The ground truth: a host of the service was down. The SDK does not say, and must hold nothing for the simulator. This overcounts, so `slow.txt` also shows when each repeat happened. |
| Which services are common at scale 0.1? | 5, as before; 50 | 50. With 5, an ingress held a tenth of the listeners that it holds at full scale. |

Scale 0.1, seed 101, once each, on five 8-core virtual machines with the built-in round trips. Times are p99.9 in ms, warm / cold.

| | Before the fire | After it | One survivor | After the return | Failed | Streams lost |
|---|---|---|---|---|---|---|
| `region-fire.yaml` | 94 / 113 | 103 / 152 | 117 / 227 | 126 / 210 | 0 | 0 |
| `data-center-fire.yaml` | 90 / 101 | never | never | 4,383 / 5,716 | 107,067 of 299,916 | 2,008 |

Before the region fire the devices used 2.9 cores, the access routers 2.0, hosts 1.8, controllers 1.4, transit routers 1.3 and hosting routers 1.1.

## Later changes to the simulator

- The checks took every fault that includes a host for one that may break any stream. A data center's outage now excuses only the streams of its own hosts and those through its routers.
- `remote_fallback` sent all of a region's devices to one other region. The SDK keeps the order of named routers, so the simulator now names one in each region, in an order that depends on the device.
  **That spreading is the simulator's,** and stands for what the SDK does with routers that it finds itself.
- `predicts_losses` compares `cluster what-if` with the ground truth. The first comparison differed by four displaced devices: the cluster counts hosts as devices, and the truth now does too.
- A process of a shard had as few as two threads, and the east's 110 access routers needed 0.75 of them. The region's return doubles their load for a few seconds, so they saturated while the machine had processors left.
  Each now has at least four. **That gain is the simulator's.** That the routers then took 23 s or more to recover was the product's fault.

## Scale 0.1

Each run had five 8-core virtual machines of its own, with the built-in round trips. The runs of one commit ran at the same time. Times are p99.9 in ms, warm / cold.

| `data-center-fire.yaml` | Seed | After the fire | From 3 s after it | One survivor | After the return | Failed | Verdict |
|---|---|---|---|---|---|---|---|
| 21842ba | 201 | 266 / 355 | 128 / 163 | 123 / 249 | 582 / 992 | 0 | Pass |
| | 202 | 314 / 374 | 237 / 374 | 124 / 249 | never | 745 | P5 and F3 fail |
| | 203 | 299 / 388 | 124 / 173 | 123 / 252 | never | 465 | P5 fails |
| With `redial_within: 30s` | 204 | 285 / 328 | 246 / 341 | 122 / 248 | 604 / 1,330 | 3 | Pass |
| 213b22c, which paces route requests, and the change below | 201 | 262 / 325 | 130 / 268 | 121 / 248 | never | 83 | P5 fails |
| | 202 | 266 / 330 | 130 / 172 | 124 / 246 | 844 / 1,520 | 0 | Pass |
| | 203 | 283 / 404 | 212 / 357 | 123 / 250 | 231 / 436 | 0 | Pass |
| The same, ended by a forced recovery | 205 | 284 / 362 | 173 / 260 | | 319 / 499 | 0 | Pass |

No stream was lost, and no connect failed before the return. **T22 is missed at the region's return.** An east machine then starts controllers, routers and hosts, while its 110 access routers make 550 TLS handshakes
and fetch their tickets, and every device needs a handshake with the new hosts. The machine saturates for 2 to 11 s, and its routers refuse dials with `OVERLOADED`.

- **Failed:** fetching only 8 usable tickets for each announcement. The retry for an announced listener fetched the others half a second later, and the requests rose. It was not kept.
- A slow second at 46 s is the close of the circuits to dead hosts, which all ingresses do 15 s after the loss.
- T4 is missed in this scenario, with 330 to 440 ms. After the fire a stream's other route goes through the far region, and takes 113 ms.

| `region-fire.yaml` | Seed | After the fire | One survivor | After the return | Cores of routers, hosts and controllers |
|---|---|---|---|---|---|
| b970a67 | 211; 212; 213 | 95 / 150; 103 / 143; 102 / 440 | 94 / 219; 130 / 213; 130 / 227 | 96 / 177; 140 / 191; 139 / 203 | 7.7; 7.4; 7.1 |
| 21842ba | 211; 212; 213 | 96 / 146; 95 / 146; 100 / 147 | 254 / 545; 107 / 213; 120 / 229 | 124 / 294; 122 / 187; 132 / 198 | 7.3; 8.7; 8.2 |

All six passed, and no connect failed. The run of 21842ba with seed 211 lost 1.8 cores to the hypervisor, and the others at most 0.5. The new code takes about a tenth more CPU.

`whole-region-fire.yaml`, seed 206, once and not pinned: none of 298,070 connects failed, and no stream was lost. After the fire the p99.9 of warm connects was 819 ms for displaced devices, 279 in the central region and 60 in the west.

## Full scale

Two runs of `data-center-fire.yaml`, with 30, 40 and 70 ms between the regions. **Both failed.**

| Commit, seed | Machines | Before the fire | After it | One survivor | After the return |
|---|---|---|---|---|---|
| 5755e86, 111 | 103, with 434 cores. Transit routers had 2 cores, and shared them in the west. | 87 / 280 | 96% failed | 98% failed | 76% failed |
| f287cd6, 112 | 123, with 588 cores. Each surviving transit router had 4. | 90 / 297 | 121 of 901,372 failed; warm p99 348, p99.9 4,069 | 182 / 299, none failed | 51,154 of 600,298 failed |

**The first run's machines were too small, and the product then collapsed.** A transit machine was 54% busy before the fire, of which its router was 11 points and its virtual network the rest. In the fire's first second the
survivors were saturated, with their routers at 0.4 of a core. Writes rose from 0.7 to 1.5 million a second, and goodput stayed near 0.1% for 130 s. `plan` now sizes transit machines from these figures.

**In the second run the controllers were the bottleneck.** They got up to 13,000 requests for routes a second, and logins waited for up to 10 s at 30 to 37 s, 41 to 53 s and 60 to 76 s. There is no profile, so that the requests caused the waits is inferred from their timing.
T3 was 8.7 s, T6 5.1 s and T7 2.8 GiB, so P1, P2 and F1 failed, and one write without quorum got `OUTCOME_UNKNOWN`. From 165 s some east access machines saturated and did not recover, with 18,000 to 23,000 requests for routes a second and 709 lost streams.
[The requests were cut afterwards](listener-reachability.md#what-full-scale-found). At scale 0.1 they now end within seconds of the fire, and **that has not run at full scale.**

## Before the gradual return, at scale 0.1

e5eb310, six runs at once on five 8-core machines each. p99.9 in ms, warm / cold. No connect failed, and no stream was lost.

| Scenario, seed | After the fire | From 3 s | One survivor | After the return | Verdict |
|---|---|---|---|---|---|
| Data center, 300 | 257 / 399 | 147 / 188 | 138 / 257 | 1,013 / 1,896 | P5 fails: 10 streams waited over 1 s |
| Data center, 301 | 296 / 394 | 127 / 182 | 126 / 254 | 593 / 1,016 | Passes |
| Data center, 302 | 269 / 326 | 146 / 289 | 122 / 249 | 1,708 / 2,288 | P5 fails: 39 streams |
| Region, 310 | 102 / 141 | | 129 / 224 | 144 / 174 | Passes |
| Region, 311 | 96 / 149 | | 109 / 216 | 113 / 197 | Passes |
| Region, 312 | 106 / 153 | | 132 / 226 | 150 / 242 | Passes |

In each failed run, the violations that the report lists all cross one transit router, 1 to 3 s after the return. Nothing spreads the return in time: routes, tickets and handshakes all move back in its first seconds.
[The return was then made gradual](region-return.md).

## The release's runs at scale 0.1

96372f0, with each controller on a machine of its own and seven machines for the rest. Steal is the share of its processors' time that the worst machine lost, in its worst 20 s.

The first ten runs had machines of 3 to 8 cores. **Eight were void:** three because I left too little time for set-up, and five for the generator's lag, with up to 74% steal. In one of those five, 11 connects failed.
The two valid ones are seed 402 below, and seed 404 with `redial_within: 30s`, in which none failed and p99.9 after the fire was 430 / 618 ms.
The next ten used the 60 of 84 machines that had the least steal under 12 s of load. All passed every check, and no connect failed.

| Data center fire | After the fire | From 3 s | One survivor | After the return | Steal | T22 |
|---|---|---|---|---|---|---|
| 401 | 249 / 270 | 125 / 163 | 122 / 213 | 120 / 201 | | Met |
| 402 | 258 / 336 | 177 / 336 | 124 / 214 | 122 / 201 | 40% | Missed |
| 403 | 369 / 370 | 358 / 370 | 147 / 254 | 146 / 217 | 62% | Missed |
| 405 | 250 / 319 | 124 / 165 | 123 / 250 | 120 / 198 | | Met |
| 406 | 392 / 440 | 143 / 206 | 150 / 288 | 590 / 1,011 | 60% | Missed |
| 402 again, on 24 cores of one machine | 239 / 300 | 133 / 167 | 127 / 245 | 135 / 221 | 3.2 cores on average | Met |
| 403 again | 242 / 308 | 169 / 227 | 124 / 244 | 122 / 199 | 4.3 cores | Missed |
| 406 again | 238 / 317 | 124 / 164 | 121 / 241 | 178 / 297 | 2.4 cores | Missed |

| Region fire, alternately | Seed | After the fire | One survivor | After the return | Cores |
|---|---|---|---|---|---|
| b970a67 | 411; 412; 413 | 108 / 163; 104 / 154; 95 / 138 | 123 / 230; 138 / 235; 104 / 183 | 140 / 172; 152 / 200; 106 / 174 | 8.8; 8.0; 8.1 |
| 96372f0 | 411; 412; 413 | 101 / 148; 100 / 154; 140 / 190 | 101 / 184; 110 / 215; 144 / 229 | 102 / 180; 111 / 182; 121 / 206 | 9.2; 9.2; 9.7 |

## Full scale, after the fix of [the statuses](status-fan-out.md)

120 machines with 554 to 636 cores. No stream was lost, nothing collapsed, and **all three runs failed P5.**

| Commit, seed | After the fire | One survivor, or recovered | After the return | Failed | T3 | Where intact streams waited over 1 s |
|---|---|---|---|---|---|---|
| f7f1b52, 113 | 2,908 / 3,286 | 786 / 882 | never | 1,214 | 6.9 s | An access machine at 55 to 65% steal. The hottest host's at 52 to 57%, twice, as its heap grew. |
| 6a8bc5c, 114, with a forced recovery | 360 / 800 | 222 / 229 | 115 / 159 | 786 | 4.3 s | Before the fire, one machine's links and control connections fell silent for 6 s. Every failed connect was there. I take that for its virtual network, without proof. |
| 96372f0, 501 | 1,716 / 2,122 | 118 / 250 | 2,253 / 3,680 | 148 | 3.1 s | Two machines, at 63 to 81% and 64 to 76% steal. |

Seed 114 had little steal, 5 cores in all against over 40, and so shows the product best. Its recovery took 1.06 s to the first write.
Its cold tail is logins in the takeover's two seconds, with the controllers' machines 70 to 79% busy. Two of its access processes ran out of file descriptors.

## After the third pass over the connect path

### Scale 0.1

8f8c6ee on one idle 32-core machine, and the region fire alternately with b970a67. All nine runs passed, none was void, and no connect failed. p99.9 in ms, warm / cold.

| Scenario | Seeds | After the fire | From 3 s | One survivor | After the return | Cores |
|---|---|---|---|---|---|---|
| Data center | 801; 802; 803 | 232 / 293; 231 / 290; 234 / 287 | 120 / 156; 122 / 158; 121 / 156 | 119 / 243; 122 / 207; 120 / 244 | 121 / 205; 120 / 200; 123 / 203 | 7.5; 7.2; 8.0 |
| Region | 811; 812; 813 | 95 / 141; 92 / 142; 92 / 144 | | 104 / 218; 104 / 210; 104 / 218 | 103 / 172; 103 / 165; 105 / 167 | 7.5; 7.6; 9.0 |
| Region, b970a67 | The same | 100 / 150; 101 / 149; 102 / 149 | | 122 / 226; 128 / 219; 128 / 227 | 138 / 199; 137 / 208; 144 / 208 | 5.8; 5.9; 5.5 |

T22 and T1 are met in every run, and every window is faster than the baseline's. **Two figures are worse.** The pause at a killed egress is 198 ms against 176, and T20 is 31% higher:
access routers take 2.4 cores against 1.6, transit routers 1.7 against 0.9, and hosting routers 1.2 against 0.75. Part of that is the price of [not waiting to share writes](write-coalescing.md).
Two earlier runs were for tuning: seed 600 at scale 0.1 missed the cold figure from 3 s with 266 ms, and seed 660 at 0.05 met T22.

### Full scale

9e200d7 on 120 machines with about 600 cores, of which the hypervisor took 25 to 31. **All four runs failed P5.**

| Scenario, seed | After the fire | From 3 s | One survivor, or recovered | After the return | Failed | T3 | Echoes over 1 s |
|---|---|---|---|---|---|---|---|
| Data center, 701 | 458 / 602 | 228 / 374 | 150 / 389 | 1,063 / 2,188 | 20 | 5.1 s | 138, at 166 s |
| Data center, 702 | 319 / 602 | 196 / 296 | 241 / 309 | 706 / 1,565 | 1 | 4.3 s | 30, at 167 s |
| With a forced recovery, 703 | 290 / 496 | 180 / 296 | 258 / 350 | 191 / 394 | 1 | 15.0 s | 9, at 113 s |
| Region, 711 | never | | never | never | 250,124 | 72 s | 13,689 |

- **Six seconds after the return,** the access routers' CPU rises by 60 to 100% for 3 s, in every region. A machine of 100 routers with no steal shows nothing more. With a core of steal it falls behind,
  and its devices' writes double. I guessed Go's periodic collection, which was wrong: those collections are at other times. [Its causes were found later](region-return.md), at a small scale.
- **The stall at 113 s** was at a machine of busy hosts with 4 cores, as their process's memory grew. That suggests a collection.
- **The one failure in each of 702 and 703** was a dial with early data, 1.3 s after the fire, that waited 10 s. In 702 it had gone from the west to a dead host in the east.
  An ingress gave up a dead listener's opens only when that listener's own state changed, and only if another listener answered at that moment.
  `TestDialLeavesDeadListenerWhenAnotherAnswersAgain` reproduces such a wait, and 5bd9799 fixes it. That has not run at full scale.
- **The 15.0 s** is the close of the last of six circuits. All others had a new owner after 4 s. The auditor took acknowledgments in the order of delegation, which two takeovers in succession can break.
  1c6eded reports them by circuit. That this explains the six is inferred.

### The collapse of the hottest host

In seed 711 the most popular service has one host, with 2,300 connects a second and 1.8 cores. Its 8-core machine had little steal. At 85 s it stalled for about 1 s, as its memory grew, and it never recovered.

| | Before | 86 to 96 s | At 110 s |
|---|---|---|---|
| Connects served a second | 2,300 | 550 to 1,000 | about 200 |
| Their latency: least; median | 4 ms; 17 ms | 50 ms; 0.6 to 3.4 s | 40 to 80 ms; 2 s |
| Cores of the host; of each of its two hosting processes | 1.8; 0.45 | 1.45; 0.87 | |

Three quarters of the failures waited 10 s for `OUTCOME_UNKNOWN`. **No logged refusal names the host or a router,** so neither seems to have had a level. The refusals came from the ingresses' throttle for full lines, which stopped a fifth of the dials.
Each of 3,700 ingresses dials that service 0.6 times a second, which is too seldom for its score.

My reading is that the backlog stood in the egresses' send queues toward the host. Those are fair, which fits the spread of the latencies, and the repeats of 20,000 waiting opens would keep them full.
The host then sees no queue of opens, and an egress derives no level from its output. **If so, the missing mechanism is an egress's level for a host's connection.** There is no profile or counter to confirm that.

It did not reproduce on one machine. `hot-service.yaml` was changed to 1,000 ingresses at 2,100 connects a second, and to 1,500 at 3,300 with the host on 2 cores, and the host was paused for 1.5 s.
Both were normal within 9 s, after 7,000 and 18,600 refusals. The second run was void for the generator's lag. That is itself a miss: a pause of 1.5 s should cost no more than its own dials.
Whether [the host's new admission](host-admission.md) causes the collapse is not known, because the region fire had not run at full scale since v0.3.0, which had none.

[A slower host reproduced it later](host-backlog.md). The backlog was at the egresses, but a level was not the cure.

## Scale 0.1 on 2ae6038

The data center's fire on one 32-core machine with no other load. All runs passed, and no connect failed. p99.9 in ms, warm / cold.

| Seed | After the fire | From 3 s | One survivor | After the return | Cores stolen after the return | T22 |
|---|---|---|---|---|---|---|
| 821 | 230 / 295 | 120 / 155 | 133 / 236 | **267 / 320** | 8.6 | Missed |
| 822 | 241 / 268 | 122 / 162 | 119 / 205 | 119 / 201 | 1.0 | Met |
| 823 | 233 / 286 | 120 / 155 | 120 / 242 | 122 / 198 | 1.9 | Met |

Seed 821 was not repeated, so the hypervisor is only the likely cause. Seed 823 missed T5 with 338 ms over five restarts.
`whole-region-fire.yaml` passed at that scale with seed 824, without pinning. None of 279,547 connects failed, and the window after the redials had 189 / 585 ms, which misses its goals.
