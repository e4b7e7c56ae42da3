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

## T17 with the event loop, at 1aa2354

`holdfast-sim bench isolation --parallel 2`, three times in a row, alone on a 32-core AMD EPYC virtual machine. The runs took 115, 113 and 108 s,
and the wait was 844, 463 and 179 s. A ratio is p99 during the flood over p99 before it. Figures are the median (worst).

| Flood | Echo's ratio | Warm connect's ratio | Host's RSS, MiB | Runs with a miss |
|---|---|---|---|---|
| `open` | 2.7 (3.3) | 2.9 (3.2) | 314 (320) | 2, 3 |
| `dial` | 2.9 (3.2) | 2.6 (2.8) | 98 (114) | 2, 3 |
| `bind` | 2.4 (3.4) | 2.2 (3.0) | 52 (55) | 1, 3 |
| `login` | 2.6 (3.5) | 2.4 (3.5) | 53 (54) | 1, 3 |
| `lookup` | 1.5 (3.0) | 1.4 (2.2) | 52 (59) | 1 |
| `send` | 2.0 (6.4) | 2.2 (6.0) | 81 (85) | 1, 2 |
| `receive` | 5.4 (5.9) | 5.7 (5.9) | 148 (161) | 1, 3 |
| `unread-upload` | 3.8 (6.1) | 4.7 (6.7) | 165 (166) | 1, 3 |
| `unread-download` | 4.4 (5.0) | 5.0 (7.1) | 175 (191) | 1, 2, 3 |

None of the others' 59,400 operations during a flood failed, and memory meets the target. **Latency misses it** in 18 of the 27 cases.
The p99 of an echo before any flood ranged from 2.8 to 122 ms, so the wait moved the ratios in both directions. These runs cannot separate it from queueing in Holdfast.

Every case follows. Latencies are p99 in ms, before > during the flood. No operation of a flood was refused.

| Flood | Run | Started | MiB moved | Echo | Connect | Cold connect | Bind | Host's, router's, controller's MiB | p99 more than doubled |
|---|---|---|---|---|---|---|---|---|---|
| `open` | 1 | 13,397 | 0 | 2.82 > 4.87 | 5.38 > 7.14 | 11 > 16 | 9.39 > 11 | 314, 59, 57 | none |
| `open` | 2 | 10,185 | 0 | 87 > 232 | 120 > 386 | 388 > 379 | 252 > 199 | 242, 54, 58 | echo, connects |
| `open` | 3 | 13,397 | 0 | 3.66 > 12 | 6.17 > 18 | 13 > 29 | 9.83 > 19 | 320, 58, 60 | echo, connects, cold connects |
| `dial` | 1 | 13,347 | 0 | 3.39 > 4.78 | 5.12 > 7.61 | 11 > 15 | 9.12 > 10 | 91, 60, 61 | none |
| `dial` | 2 | 13,257 | 0 | 89 > 260 | 139 > 363 | 255 > 425 | 242 > 223 | 114, 59, 64 | echo, connects |
| `dial` | 3 | 13,351 | 0 | 4.07 > 13 | 6.47 > 18 | 15 > 34 | 14 > 24 | 98, 59, 62 | echo, connects, cold connects |
| `bind` | 1 | 8,256 | 0 | 42 > 100 | 66 > 142 | 87 > 151 | 57 > 149 | 55, 52, 92 | echo, connects, binds |
| `bind` | 2 | 8,256 | 0 | 23 > 5.81 | 31 > 7.71 | 52 > 16 | 35 > 15 | 52, 54, 90 | none |
| `bind` | 3 | 8,256 | 0 | 3.81 > 13 | 6.06 > 18 | 13 > 38 | 10 > 34 | 52, 53, 93 | echo, connects, cold connects, binds |
| `login` | 1 | 45,740 | 0 | 23 > 60 | 37 > 90 | 57 > 147 | 46 > 90 | 54, 51, 56 | echo, connects, cold connects |
| `login` | 2 | 46,789 | 0 | 20 > 5.40 | 28 > 8.13 | 39 > 13 | 31 > 11 | 53, 51, 56 | none |
| `login` | 3 | 43,752 | 0 | 3.71 > 13 | 5.70 > 20 | 13 > 34 | 9.28 > 23 | 52, 51, 56 | echo, connects, cold connects, binds |
| `lookup` | 1 | 12,665 | 0 | 67 > 198 | 97 > 218 | 141 > 325 | 127 > 195 | 59, 46, 55 | echo, connects, cold connects |
| `lookup` | 2 | 24,595 | 0 | 3.54 > 5.36 | 6.06 > 8.54 | 13 > 18 | 9.99 > 13 | 52, 49, 57 | none |
| `lookup` | 3 | 24,666 | 0 | 9.61 > 5.05 | 14 > 7.29 | 29 > 15 | 19 > 11 | 52, 49, 58 | none |
| `send` | 1 | 256 | 115 | 75 > 482 | 111 > 663 | 120 > 539 | 147 > 240 | 81, 64, 48 | echo, connects, cold connects |
| `send` | 2 | 256 | 993 | 3.54 > 6.92 | 5.49 > 12 | 11 > 20 | 9.03 > 13 | 65, 63, 48 | connects |
| `send` | 3 | 256 | 1,053 | 11 > 6.29 | 16 > 11 | 33 > 17 | 23 > 14 | 85, 66, 48 | none |
| `receive` | 1 | 256 | 119 | 111 > 658 | 195 > 1115 | 246 > 828 | 247 > 457 | 161, 56, 51 | echo, connects, cold connects |
| `receive` | 2 | 256 | 992 | 23 > 13 | 35 > 22 | 66 > 38 | 43 > 20 | 135, 53, 47 | none |
| `receive` | 3 | 256 | 912 | 4.84 > 26 | 8.19 > 48 | 16 > 56 | 11 > 39 | 148, 49, 50 | echo, connects, cold connects, binds |
| `unread-upload` | 1 | 1,000 | 111 | 122 > 464 | 147 > 688 | 228 > 487 | 178 > 428 | 99, 59, 49 | echo, connects, cold connects, binds |
| `unread-upload` | 2 | 1,000 | 737 | 40 > 14 | 65 > 27 | 71 > 35 | 47 > 24 | 165, 64, 48 | none |
| `unread-upload` | 3 | 1,000 | 705 | 6.90 > 42 | 9.27 > 62 | 18 > 74 | 16 > 39 | 166, 69, 48 | echo, connects, cold connects, binds |
| `unread-download` | 1 | 1,000 | 0 | 41 > 179 | 57 > 285 | 71 > 352 | 58 > 188 | 191, 50, 49 | echo, connects, cold connects, binds |
| `unread-download` | 2 | 1,000 | 0 | 9.67 > 39 | 16 > 61 | 31 > 81 | 25 > 48 | 174, 49, 48 | echo, connects, cold connects |
| `unread-download` | 3 | 1,000 | 0 | 13 > 65 | 19 > 135 | 35 > 92 | 32 > 49 | 175, 49, 48 | echo, connects, cold connects |

## T9 to T14, at 74acc65

Three rounds on a 32-core AMD EPYC virtual machine, with `--seed` 61, 62 and 63. Each command had 16 cores, 8 of them for the server.
Logins, circuits and lookups ran in turn on cores 16 to 31 while T14 was setting up on cores 0 to 15. Then etcd's lookups ran beside the two write benchmarks.

```sh
holdfast-sim bench dial --scale 10 --survivors 2 --rate 75000 --duration 120s --roofline=false
holdfast-sim bench login --duration 4s --overload --roofline=false
holdfast-sim bench dial --duration 5s --overload --roofline=false
holdfast-sim bench lookup --duration 3s --roofline=false
peers etcd-lookup --duration 3s
holdfast-sim bench write --rate 1000 --duration 1s
peers etcd-write --duration 2s
```

| | Seed 61 | Seed 62 | Seed 63 |
|---|---|---|---|
| Length and wait, s | 298, 3.1 | 291, 2.5 | 280, 1.4 |
| T9, circuits/s | 336,052 | 496,301 | 463,603 |
| p99 of all, and of misses, ms | 44.7, 41.4 | 40.4, 38.4 | 34.7, 33.9 |
| µs each; peak GiB | 19.4; 1.59 | 14.9; 1.98 | 15.5; 1.93 |
| T10, logins/s | 47,198 | 47,942 | 54,733 |
| p99, ms; failed; µs each | 21.1; 0; 147 | 10.7; 0; 140 | 35.2; 409; 130 |
| T11, lookups/s (p99, ms) | 235,259 (36.1) | 227,538 (24.5) | 223,855 (25.7) |
| etcd's lookups/s (p99, ms) | 72,112 (16.4) | 81,321 (10.4) | 83,515 (47.6) |
| Ratio | 3.3 | 2.8 | 2.7 |
| T12, bulk objects/s | 86,423 | 84,027 | 91,729 |
| etcd's writes/s (p99, ms) | 23,015 (36.9) | 21,310 (32.0) | 22,504 (34.2) |
| Ratio | 3.8 | 3.9 | 4.1 |
| T13, circuits: goodput, answered | 113%, 121% | 68%, 79% | 88%, 104% |
| Recovery of everything, and of dials, s | 6.8, 1.2 | 9.1, 2.1 | 7.7, 1.3 |
| T13, logins: goodput, answered | 103%, 102% | 122%, 120% | 99%, 97% |
| Recovery, s | 0 | 0 | 0.1 |
| T14, circuits/s | 74,978 | 75,022 | 74,988 |
| p99 of all, and of misses, ms | 45.5, 44.3 | 85.9, 79.0 | 30.1, 31.6 |
| Slow seconds | 4, 5, 16, 17, 62, 63, 106, 119 | 9, 21, 22, 56, 119 | 1, 2, 119 |
| Generator's lag, p99 ms | 2.2 | 2.2 | 1.6 |
| µs each; peak GiB | 74.3; 6.57 | 74.7; 6.66 | 74.3; 6.66 |

- T9 to T12, and T13 for logins, are met in every round. Outside the overloads, only those 409 logins failed.
- **T13 is missed for circuits:** recovery in every round, and goodput with seed 62. [The backlog of reports](controller-floors.md) must drain first.
- **T14 is missed with seed 62,** and met by the median. The generator collected garbage once in each round, so it may have caused some slow seconds.

## T16: shaped lines, at 4354351

Three runs in a row on a 32-core AMD EPYC virtual machine, with BBR. The second command had `--seed` 61, 62 and 63.

```sh
holdfast-sim bench link --layout site,device --direction down,up --rate 3,17,83 --streams 1,37,900 --duration 6s --warmup 4s --parallel 9
holdfast-sim bench link --direction down,up --rate 100 --round-trip 70ms --loss 1 --streams 1 --parallel 2
```

Runs 1 and 2 took 160 and 161 s, with a wait of 39 and 7 s. **Run 3 has no figures:** a limit of 200 s ended it before it printed any, with a wait of 1.8 s.
Each row is the range over both layouts and both directions. "Or more" means that half of the echoes failed in some case.

| Mbit/s | Streams | Run | Goodput, of direct TCP's | Median echo | Direct TCP's echo | Direct TCP's failed connects, of 96 |
|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 92.9 to 94.2% | 39 to 41 ms | 53 to 63 ms | 0 |
| 3 | 1 | 2 | 91.2 to 94.4% | 37 to 42 ms | 60 to 64 ms | 0 |
| 3 | 37 | 1 | 90.3 to 95.1% | 38 to 41 ms | 656 ms or more | 0 |
| 3 | 37 | 2 | 90.6 to 95.6% | 41 to 42 ms | 539 to 3,951 ms | 0 |
| 3 | 900 | 1 | 93.8 to 99.1% | 38 to 90 ms | 5,746 ms or more | 14 |
| 3 | 900 | 2 | 92.2 to 101.6% | 38 to 89 ms | 1,538 ms or more | 18 |
| 17 | 1 | 1 | 91.5 to 94.7% | 34 to 37 ms | 44 to 46 ms | 0 |
| 17 | 1 | 2 | 94.4 to 95.6% | 35 to 37 ms | 45 to 48 ms | 0 |
| 17 | 37 | 1 | 90.7 to 96.8% | 34 to 36 ms | 89 to 140 ms | 0 |
| 17 | 37 | 2 | 93.0 to 97.4% | 35 to 36 ms | 90 to 190 ms | 0 |
| 17 | 900 | 1 | 92.2 to 95.2% | 35 ms | 191 to 965 ms | 3 |
| 17 | 900 | 2 | 92.3 to 94.7% | 34 to 101 ms | 333 ms or more | 5 |
| 83 | 1 | 1 | 95.5 to 99.0% | 34 to 35 ms | 41 to 42 ms | 0 |
| 83 | 1 | 2 | 94.7 to 98.8% | 35 to 36 ms | 43 to 47 ms | 0 |
| 83 | 37 | 1 | 94.6 to 98.5% | 35 ms | 70 to 71 ms | 0 |
| 83 | 37 | 2 | 95.0 to 98.3% | 34 to 36 ms | 71 to 95 ms | 0 |
| 83 | 900 | 1 | 94.1 to 98.2% | 34 to 39 ms | 191 to 1,920 ms | 2 |
| 83 | 900 | 2 | 93.8 to 98.6% | 34 to 36 ms | 242 to 6,434 ms | 1 |

All 72 cases meet the target. None of Holdfast's 1,728 connects failed, and no stream failed.

| With 1% loss | Down, seed 61 | Up, seed 61 | Down, seed 62 | Up, seed 62 |
|---|---|---|---|---|
| Goodput, of direct TCP's 92 Mbit/s | 99.8% | 95.8% | 97.9% | 99.1% |
| Median echo, ms (direct TCP: 72) | 253 | 263 | 321 | 297 |

Goodput meets the target, and none of 160 connects failed. The benchmark flags the echo in all four cases: a lost packet delays every frame of a hop.

### Why run 3 exceeded its limit

These runs were for diagnosis, and do not replace run 3.

- Both commands ran at once, three times, with seed 63 and a wait of 47, 26 and 3 s. The first command finished in 132, 130 and 125 s with no miss in its 108 cases.
- The second succeeded once, with a goodput of 97.8 and 96.0% and an echo of 308 and 291 ms. **Twice it failed after 78 s, because `holdfast proxy` was not listening 60 s after its start,**
  once in each direction's case. The same failure would take run 3 past 200 s. The proxy's log was not kept.
- Six simultaneous copies of the second command, started to get that log, did not repeat the failure.
- The probable cause is the benchmark's: it started a new device that names its router before that router had ever been online, which `proxy` reports as an error, as it does a misspelled name.
  The benchmark now waits for the router. With no log, that is not confirmed.

## T17 on an idle machine, at 4354351

`holdfast-sim bench isolation --parallel 2`, three times, on a 32-core AMD EPYC virtual machine that ran nothing else. I ran it because the host had withheld processors in the runs at 1aa2354.
None of 59,400 operations failed. The ratios are of p99 during the flood to before it, as median (worst). Before a flood the echo's p99 was 3 to 4 ms, and the connect's 4 to 7.

| Flood | Echo | Connect | Cold connect | Bind | Host's MiB | Runs with a ratio over 2 |
|---|---|---|---|---|---|---|
| `open` | 1.5 (2.0) | 1.8 (2.5) | 1.5 (1.8) | 1.2 (1.3) | 315 | 1 |
| `dial` | 1.3 (1.8) | 1.9 (2.7) | 1.2 (1.4) | 1.5 (1.8) | 100 | 1 |
| `bind` | 1.1 (1.3) | 1.0 (1.4) | 1.1 (1.3) | 1.5 (1.6) | 52 | 0 |
| `login` | 1.2 (1.3) | 1.2 (1.4) | 1.1 (1.2) | 1.0 (1.1) | 52 | 0 |
| `lookup` | 1.2 (1.3) | 1.2 (1.3) | 1.1 (1.3) | 1.1 (1.5) | 52 | 0 |
| `send` | 1.5 (1.7) | 1.5 (1.8) | 1.4 (1.6) | 1.2 (1.4) | 85 | 0 |
| `receive` | 1.8 (2.1) | 2.1 (2.2) | 1.5 (1.6) | 1.4 (1.7) | 136 | 2 |
| `unread-upload` | 1.9 (2.0) | 2.0 (2.1) | 1.6 (1.8) | 1.4 (1.6) | 238 | 2 |
| `unread-download` | 1.4 (1.4) | 1.4 (1.5) | 1.2 (1.2) | 1.2 (1.2) | 143 | 0 |

These are the floods on which [the changes](isolation.md) were tuned.

## T17 behind a site's line, at 3e17d8b

I expected a line to make the target easy, because the idle round trip is then 24 ms. It does not. `holdfast-sim bench isolation --rate R --parallel 9`, three times for each rate,
on a machine of the same kind. No operation of 118,800 failed, and the host had at most 293 MiB. The table gives the echo's p99 in ms during the flood.

| Flood | 13 Mbit/s | 61 Mbit/s |
|---|---|---|
| `open` | 61, 54, 53 | 33, 40, 41 |
| `dial` | 130, 71, 68 | 30, 73, 171 |
| `bind`, `login`, `lookup` | 29 to 37 | 29 to 34 |
| `send` | 139, 140, 152 | 198, 187, 193 |
| `receive` | 141, 175, 147 | 180, 175, 182 |
| `unread-upload` | 151, 150, 147 | 183, 183, 180 |
| `unread-download` | 148, 215, 417 | 174, 181, 240 |

The p99 more than doubled in 32 of 54 cases. `bench link`, which leaves out the first seconds, has an echo p99 of 37 ms beside 700 streams at 90 Mbit/s. So the cause is probably the start:
a hop's limit doubles past the line's rate, overflows its queue, and falls only once that queue has stood for 250 ms. I have not traced it or tried a change.

## The region fire at scale 0.1, at 4354351

`holdfast-sim run scenarios/region-fire.yaml --scale 0.1 --seed N`. Each version ran its own simulator at the same time, on half of 32 cores, and they changed halves for each seed.
The new one had `--leak-timeout 0`. All six runs passed, and no connect failed. Times are in ms, and the windows give p99.9, warm / cold.

| | v0.2.0, 96 | 97 | 98 | New, 96 | 97 | 98 |
|---|---|---|---|---|---|---|
| Before the fire | 104 / 136 | 107 / 121 | 164 / 272 | 97 / 130 | 96 / 118 | 104 / 124 |
| After the fire | 298 / 348 | 293 / 344 | 318 / 398 | 117 / 162 | 108 / 151 | 112 / 168 |
| One survivor | 199 / 276 | 267 / 372 | 204 / 281 | 128 / 233 | 133 / 224 | 125 / 234 |
| After the return | 275 / 422 | 287 / 471 | 196 / 260 | 133 / 214 | 158 / 269 | 184 / 369 |
| T3, the slower takeover | 2,639 | 2,785 | 2,612 | 1,579 | 1,587 | 1,560 |
| T4, a silent transit router | 903 | 822 | 851 | 224 | 218 | 233 |
| T4, a reset egress | | | | 249 | 214 | 214 |
| T5 | 192 | 191 | 190 | 171 | 164 | 513 |
| T6 | 511 | 511 | 483 | 441 | 271 | 375 |
| T7, MiB | 149 | 149 | 150 | 217 | 214 | 231 |

`region-fire-recover.yaml --scale 0.1 --seed 95` passed: the first write came after 1,093 ms and the first login after 112, and the warm p99.9 after the recovery was 103 ms.

## Other scenarios, at 4354351

Each ran alone on all 32 cores, with `--leak-timeout 0`.

| Run | Result |
|---|---|
| `region-loss.yaml --scale 5`, seeds 101 to 103 | All pass, and no connect failed. Warm p99.9 after the fire: 314, 313 and 313 ms; after the return: 237, 102 and 178 ms. The simulator repeated 12, 10 and 14 connects, which began before the loss. |
| [The full-scale loss of the east](full-scale.md#the-easts-routers-and-hosts-too-seed-93-once) at scale 0.1, seed 104 | Passes. No connect failed, and the warm p99.9 after the fire was 356 ms. |
| `region-fire.yaml --scale 0.3`, seed 99 | **P5 fails.** No connect failed, but 1,504 streams waited over 1 s at about 162 s, when everything returns, and the slowest connect took 2.2 s. The run needs 20.5 cores before the fire. I did not trace whether the machine was saturated then. |

At cb4e785, with seed 94, 19 other scenarios ran once each on 2 to 5 cores beside each other. Thirteen passed. Six were void, because the generator lagged on so few cores:
`disk-faults.yaml`, which also failed P3 and P5 on its 2 cores, and `random-faults.yaml` then passed on 8. `partitions.yaml`, `old-disk.yaml`, `site-outages.yaml` and `edge-faults.yaml` failed no check, and were not run again.
