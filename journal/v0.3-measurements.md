# Measuring v0.3.0 against v0.2.0

Old is 661ba2d. Every run used a 32-core AMD EPYC VM on a shared host. "Wait" is the time for which the host withheld a processor
that the VM was ready to use. It was large in most runs, and no run was discarded for it.

## One controller, at 015a8d8

`holdfast-sim bench dial|login --duration 5s --overload --roofline=false --seed N`, with 8 cores for the controller and 24 for the generator.
The access log and presence were on. The rows are in the order of the runs. Goodput and recovery are those of the overload.

| Version | Seed | Wait, s | Circuits/s | µs each | Peak GiB | Goodput | Recovery | Logins/s | µs each | Goodput | Recovery |
|---|---|---|---|---|---|---|---|---|---|---|---|
| old | 41 | 73 | 377,756 | 20.7 | 0.98 | 149% | 0.2 s | 41,840 | 177 | 88% | 0.1 s |
| new | 41 | 2 | 397,923 | 18.6 | 2.01 | 78% | over 4 s | 38,379 | 190 | 103% | 0.1 s |
| old | 42 | 1 | 567,423 | 14.0 | 1.03 | 134% | 0.9 s | 48,683 | 153 | 85% | 0.1 s |
| new | 42 | 676 | 226,079 | 27.2 | 3.92 | 99% | over 4 s | 28,424 | 227 | 101% | 0.1 s |
| old | 43 | 239 | 168,194 | 38.5 | 0.94 | 283% | 0 s | 37,693 | 188 | 84% | 0.1 s |
| new | 43 | 2,344 | 133,778 | 34.5 | 1.63 | 208% | 2.0 s | 19,052 | 254 | 117% | 0 s |

The last row's wait includes the first run of T14, below.

## One controller again, at ac5327b

The generator had 12 cores, and other benchmarks used the last 12 for the first 390 s. The wait was 1,927 s in 554 s. New logins ran with
`--profile`. A time limit that was set beforehand cut off the third round.

| Seed | Old logins/s | µs each | New logins/s | µs each | New `dial --rate 250000`, p99 | Peak GiB | Goodput | Recovery |
|---|---|---|---|---|---|---|---|---|
| 44 | 37,773 | 186 | 30,534 | 222 | 33 ms | 1.27 | 176% | 2.2 s |
| 45 | 39,769 | 180 | 33,719 | 206 | 27 ms | 1.27 | 130% | over 4 s |

- **T9** is met in the one undisturbed search and at the fixed rate. The median of the three searches misses it.
- **T10 is missed** in all five runs, and v0.2.0 missed it in three of five. Of a login's processor time, Ed25519 verification is 43%,
  signing 18%, the rest of issuing the session 7%, and the connection's writer 9%. No single addition explains the loss.
- **T13's recovery is missed** for circuits, also without any wait. A likely cause, not tested: reports are never shed, and queued ones run on at most
  half of the workers, so what an overload leaves behind must drain first. The benchmark's routers put no limit on their unanswered reports.
  The same backlog would explain the peak memory.
- T11 and T12 were not measured again.

## T14: ten times the population, for 120 s

`holdfast-sim bench dial --scale 10 --survivors 2 --rate 75000 --duration 120s --roofline=false`. Both runs miss the limit of 50 ms.

| Commit | Generator's cores | Failed, of 9 million | p50 | p99 | p99 of misses | p99 of logins | Generator's lag, p99 | GiB | µs each |
|---|---|---|---|---|---|---|---|---|---|
| 015a8d8 | 24 | 7,178,711 | failure | failure | 633 ms | failure | 428 ms | 8.7 | 94 |
| ac5327b | 12 | 0 | 3.3 ms | 815 ms | 473 ms | 628 ms | 144 ms | 6.6 | 85 |

The second run used 6.2 of its 8 cores: system calls 20%, `State.Check` 13%, `applyCircuitReport` 12% and Ed25519 verification 10%.
That leaves little room for a collection, or for a host that withholds processors.

## Overlays, at ac5327b

Three simultaneous runs of `peers overlays --runs 1 --duration 3s --gap-timeout 40s --baseline OLD`, each on 4 cores of its own, beside the second
run of T14. That was a mistake: separate cores did not isolate them, and most latencies are two to four times those of
[the first results](overlay-benchmarks.md). No flow failed.

| System | Mbit/s | CPU s/GB | Connect, ms | Round trip, ms | Flows, s | RSS, MiB | UDP round trip, ms | UDP/s | UDP flows/s | Relay gap, s |
|---|---|---|---|---|---|---|---|---|---|---|
| holdfast proxy, relayed | 1525, 1318, 1610 | 10.3, 13.5, 10.5 | 9.91, 11.22, 9.64 | 2.33, 3.17, 2.45 | 5.3, 5.4, 5.4 | 585, 581, 587 | 0.97, 1.04, 1.79 | 14263, 14161, 12414 | 10605, 10727, 11006 | 0.36, 0.35, 0.40 |
| holdfast tunnel, relayed | 1768, 1775, 1513 | 10.4, 10.4, 13.0 | 4.34, 5.22, 5.22 | 1.61, 1.45, 1.36 | 5.8, 6.4, 6.6 | 802, 818, 822 | 0.89, 1.14, 1.46 | 16231, 14979, 12433 | 8372, 7496, 7180 | 0.04, 0.46, 0.36 |
| v0.2.0 proxy, relayed | 1864, 1493, 1628 | 9.7, 11.2, 10.5 | 6.98, 5.97, 6.25 | 1.75, 2.20, 2.74 | 7.2, 6.7, 7.0 | 687, 698, 720 |  |  |  | 0.71, 0.71, 0.72 |
| nebula, relayed | 192, 223, 213 | 61.7, 58.8, 60.0 | 6.82, 6.72, 7.57 | 1.69, 2.16, 2.53 | 4.4, 4.1, 4.2 | 75, 75, 76 | 11.03, 14.05, 23.28 | 14799, 14354, 13504 | 13574, 13539, 15170 | 26.81, 26.78, 26.72 |
| tailscale, relayed | 91, 95, 92 | 160.1, 162.4, 168.6 | 5.43, 5.72, 7.75 | 1.62, 2.35, 2.15 | 13.6, 12.3, 10.9 | 244, 240, 236 | 136.73, 112.12, 1192.80 | 6701, 6641, 6332 | 3132, 3985, 3175 | 26.81, 26.78, 26.79 |
| wireguard-go, relayed | 652, 668, 608 | 24.4, 24.4, 25.3 | 6.69, 8.83, 11.87 | 1.51, 1.81, 2.57 | 6.7, 6.7, 6.7 | 335, 337, 317 | 133.41, 132.15, 103.13 | 8510, 7553, 6695 | 6633, 7134, 8755 |  |
| nebula, direct | 412, 405, 422 | 33.8, 34.7, 34.0 | 2.29, 2.11, 3.42 | 1.07, 1.21, 0.88 | 2.9, 2.8, 2.6 | 72, 73, 73 | 0.56, 0.51, 0.68 | 29551, 26555, 22533 | 19587, 21842, 21916 |  |
| tailscale, direct | 1692, 1528, 1938 | 10.5, 11.1, 9.7 | 3.09, 3.17, 3.46 | 1.32, 1.49, 1.47 | 4.5, 4.9, 5.1 | 257, 244, 235 | 3.93, 8.33, 19.36 | 10656, 11283, 10780 | 9318, 8658, 12139 |  |
| wireguard-go, direct | 1260, 1220, 1071 | 11.1, 11.5, 12.3 | 6.20, 7.99, 7.68 | 1.22, 1.65, 2.30 | 4.3, 4.4, 3.9 | 283, 272, 254 | 0.96, 1.37, 2.60 | 16122, 16251, 16893 | 14796, 16197, 18717 |  |
| plain TCP and UDP, direct | 10902, 11841, 10207 | 0.0, 0.0, 0.0 | 0.71, 0.69, 0.74 | 0.23, 0.25, 0.25 | 2.1, 1.9, 1.7 | 0, 0, 0 | 0.21, 0.22, 0.22 | 64383, 64434, 62483 | 58606, 60415, 59040 |  |

## T17: isolation, at ac5327b

Three simultaneous runs of `holdfast-sim bench isolation --duration 5s`, each with every process, the flood included, on the same 4 cores.
None of the others' 26,400 operations failed. Latencies are p99 in ms, before > during the flood.

| Flood | Echo | Connect | Host's MiB | Runs in which no p99 doubled |
|---|---|---|---|---|
| `open` | 7 > 29, 9 > 34, 12 > 26 | 12 > 62, 12 > 55, 14 > 59 | 273, 267, 276 | 0 |
| `dial` | 8 > 487, 9 > 537, 9 > 459 | 11 > 559, 14 > 841, 13 > 707 | 71, 73, 74 | 0 |
| `bind` | 14 > 40, 17 > 39, 13 > 35 | 21 > 70, 26 > 58, 19 > 56 | 30, 31, 31 | 0 |
| `login` | 9 > 5, 7 > 5, 8 > 5 | 12 > 9, 12 > 7, 14 > 7 | 30, 30, 30 | 3 |
| `lookup` | 7 > 13, 7 > 10, 9 > 13 | 10 > 20, 12 > 17, 12 > 17 | 30, 31, 30 | 2 |
| `send` | 9 > 142, 11 > 130, 9 > 122 | 13 > 259, 17 > 237, 14 > 221 | 52, 51, 51 | 0 |
| `unread-upload` | 6 > 139, 6 > 129, 6 > 139 | 10 > 245, 9 > 224, 9 > 300 | 231, 225, 217 | 0 |
| `unread-download` | 7 > 150, 6 > 194, 7 > 438 | 13 > 290, 12 > 374, 11 > 524 | 239, 241, 245 | 0 |

Failures and memory meet the target, and latency misses it. These runs cannot tell queueing in Holdfast from the flood's own use of the 4 cores.

## The region fire at scale 0.1, at 8a31380

`holdfast-sim run scenarios/region-fire.yaml --scale 0.1 --seed N`, alternately, alone on all 32 cores. New ran with `--leak-timeout 0`.
Every check passed in all six runs, no connect failed and no stream was lost. T2 was 100%. In the new runs the simulator added no retry.
Windows give the time to the first byte in ms, as p99 / p99.9.

| | Old 41 | Old 42 | Old 43 | New 41 | New 42 | New 43 |
|---|---|---|---|---|---|---|
| Wait, s | 12 | 318 | 18 | 3 | 87 | 4 |
| `before_fire`, warm | 93 / 96 | 95 / 97 | 95 / 97 | 82 / 84 | 86 / 88 | 83 / 85 |
| `before_fire`, cold | 100 / 103 | 102 / 104 | 102 / 104 | 91 / 95 | 95 / 97 | 91 / 93 |
| `after_fire`, warm | 132 / 274 | 129 / 279 | 142 / 293 | 85 / 88 | 97 / 106 | 89 / 95 |
| `after_fire`, cold | 167 / 262 | 165 / 314 | 176 / 316 | 120 / 139 | 133 / 144 | 125 / 142 |
| `one_survivor`, warm | 182 / 187 | 188 / 191 | 186 / 189 | 90 / 92 | 124 / 133 | 111 / 121 |
| `one_survivor`, cold | 256 / 261 | 263 / 296 | 260 / 264 | 166 / 209 | 206 / 225 | 185 / 211 |
| `after_return`, warm | 110 / 179 | 112 / 178 | 115 / 186 | 92 / 94 | 143 / 150 | 131 / 137 |
| `after_return`, cold | 154 / 240 | 186 / 254 | 184 / 261 | 115 / 162 | 159 / 198 | 157 / 199 |
| T3, the slower takeover, ms | 2,806 | 2,628 | 2,646 | 1,525 | 1,602 | 1,532 |
| T4, silent transit, p99 ms | 804 | 822 | 842 | 196 | 217 | 201 |
| T4, reset egress, p99 ms | | | | 194 | 207 | 198 |
| T5, slowest of 5 restarts, ms | 189 | 190 | 193 | 383 | 235 | 566 |
| T6, ms | 502 | 545 | 500 | 512 | 516 | 333 |
| T7, MiB | 147 | 149 | 145 | 188 | 190 | 192 |
| T20, cores in `before_fire`, times 10 | | | | 94 | 113 | 91 |
| CPU s, user and system, set-up included | 2,265 | 2,592 | 2,585 | 2,241 | 2,618 | 2,385 |

T1 to T4 are met in every new run. T5 is slower than in v0.2.0, and missed with seed 43. T20 is missed with seed 42.
The warm p99 in `after_return` is worse than v0.2.0's with seeds 42 and 43.

An undisturbed repeat of four overlay rows followed the last run. Its limit of 75 s ended it before it printed a figure, so T21 has no undisturbed run.
