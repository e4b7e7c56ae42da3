# What each kind of repair pacing gains by itself

Three changes delay background repair so that it does not compete with active streams and new dials. Each was undone alone.

| Build | What was undone |
|---|---|
| no deferral | `classifyCircuits` treats idle circuits as urgent (part of `896cdb1`). |
| no pacing | A stream resumes as soon as its circuit is lost, without `scheduleResumption`. Idle streams still send nothing on a path change. |
| no spread | Delegations start on detection, without `maxTakeoverDelay` (part of `ad17c8b`). |

## Method

This also applies to [hedging](hedging.md), [takeover](takeover.md) and [backup paths](backup-paths.md).

- "main" is `b98f808`, and every variant is built on it. Later changes to the router are not measured.
- The scenario is `region-fire.yaml` at `--scale 0.05`, with its quiet periods removed: the fire at 10 s, transit deaths at 20 and
  25 s, hosting restarts at 30 s, and the end at 42 s. T1 covers 10 to 42 s, so faults weigh about twice as much as in the
  reference's 60 s. Cold p99.9 rests on about 1,000 connects, so it is nearly the maximum.
- Seeds 11 to 13 were new. Builds alternated, two runs at a time (and one small revocation run), with every check on, on a shared and busy 32-core machine.
  main ran twice for each seed, which shows the noise. "Busiest" is measured, so runs of one seed can lose different routers.
- Times are in ms, and latencies are p99 / p99.9. T3 counts from the fault. CPU is the sum of the two surviving controllers
  from the fire to the end, and RSS is the greater of their peaks. No connect failed in a T1 window, and no stream was lost.
- The controllers have 8 threads for a twentieth of the load, so these runs say little about saturation.

## Results

| Build | Seed | T1 warm | T1 cold | Warm, 5 s after the fire | Warm, transit deaths | Warm, hosting restarts | T3 | T4 p50 / p99 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| main | 11 | 161 / 280 | 238 / 313 | 156 / 237 | 277 / 316 | 158 / 166 | 3582 | 668 / 795 | 22.3 | 88 | pass |
| main | 12 | 173 / 185 | 207 / 231 | 136 / 162 | 180 / 197 | 126 / 157 | 3534 | 700 / 783 | 22.9 | 89 | pass |
| main | 13 | 136 / 253 | 160 / 226 | 137 / 190 | 180 / 278 | 122 / 127 | 3539 | 673 / 816 | 24.1 | 90 | pass |
| main, repeat | 11 | 174 / 287 | 246 / 320 | 144 / 182 | 280 / 312 | 127 / 162 | 3556 | 733 / 820 | 21.9 | 88 | pass |
| main, repeat | 12 | 156 / 182 | 212 / 230 | 146 / 220 | 178 / 185 | 118 / 154 | 3615 | 682 / 753 | 23.4 | 88 | pass |
| main, repeat | 13 | 156 / 283 | 212 / 326 | 140 / 153 | 263 / 293 | 123 / 163 | 3545 | 702 / 873 | 25.3 | 90 | pass |
| no deferral | 11 | 252 / 378 | 275 / 406 | 146 / 221 | 330 / 453 | 124 / 181 | 3568 | 893 / 1007 | 22.1 | 88 | pass |
| no deferral | 12 | 172 / 204 | 207 / 219 | 139 / 154 | 179 / 236 | 122 / 126 | 3548 | 743 / 874 | 23.5 | 90 | pass |
| no deferral | 13 | 276 / 472 | 400 / 497 | 148 / 188 | 365 / 566 | 211 / 424 | 3546 | 849 / 1170 | 25.8 | 90 | void (lag 11 ms) |
| no pacing | 11 | 170 / 280 | 247 / 321 | 141 / 178 | 272 / 285 | 132 / 224 | 3553 | 683 / 792 | 21.6 | 93 | pass |
| no pacing | 12 | 153 / 280 | 212 / 318 | 142 / 190 | 275 / 285 | 120 / 156 | 3525 | 686 / 816 | 22.4 | 91 | pass |
| no pacing | 13 | 153 / 276 | 228 / 389 | 140 / 259 | 248 / 279 | 130 / 231 | 3543 | 660 / 821 | 22.2 | 93 | pass |
| no spread | 11 | 163 / 280 | 231 / 317 | 142 / 214 | 278 / 283 | 122 / 129 | 1628 | 723 / 801 | 23.7 | 87 | pass |
| no spread | 12 | 162 / 181 | 196 / 243 | 140 / 191 | 177 / 186 | 122 / 128 | 1643 | 706 / 736 | 23.4 | 89 | pass |
| no spread | 13 | 142 / 279 | 167 / 213 | 140 / 172 | 251 / 285 | 125 / 132 | 1652 | 694 / 824 | 25.2 | 90 | pass |

The spread exists for large takeovers, so it was also run with five times the circuits: the fire at 8 s, T1 and CPU from 8 to 13 s,
the end at 16 s, and no router fault. Both builds are slower here than in the table above, for a reason that was not found.

| Build | Seed | Orphans | T1 warm | T1 cold | T3 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|
| main | 11 | 295,656 | 234 / 272 | 310 / 325 | 3502 | 3.9 | 120 | pass |
| main | 12 | 290,675 | 227 / 268 | 325 / 371 | 3590 | 3.7 | 116 | P1 not run |
| main | 13 | 294,406 | 229 / 272 | 304 / 390 | 3558 | 4.0 | 115 | pass |
| no spread | 11 | 295,769 | 232 / 272 | 349 / 385 | 1826 | 4.0 | 119 | pass |
| no spread | 12 | 290,540 | 228 / 269 | 325 / 386 | 1882 | 3.7 | 118 | P1 not run |
| no spread | 13 | 294,216 | 226 / 270 | 304 / 324 | 1763 | 4.0 | 119 | pass |

## Conclusions

- **Deferring idle circuits gains 100 to 200 ms of T4 p99** in the two valid runs, and more in the void one. Without it, seed 11 misses the 1 s target.
- **Paced resumption gains little here:** about 60 to 85 ms of warm p99.9 during the hosting restarts in two seeds, nothing in the third, nothing
  in p99, and about 3 MiB. That is close to the noise.
- **The spread gains nothing measurable up to 300,000 orphans, and costs 1.7 to 2 s of T3.** Those seconds also delay revocation.
  Whether it protects dials with 1.2 million orphans and saturated controllers was not measured. A delay in proportion to the router's
  circuit count, or to the successor's queueing, would keep any such gain and cost a small network nothing.

## A failed first attempt

The first runs kept the reference's fault times, ended at 93 s, and ran four at a time. That saturated the machine (load average up to 180), and all
four were void. Four more were aborted before they had figures.

| Build | Seed | T1 warm | T1 cold | Warm, 5 s after the fire | Warm, transit deaths | Warm, hosting restarts | T3 | T4 p50 / p99 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| main | 11 | 629 / 1388 | 657 / 1426 | 1454 / 2073 | 378 / 579 | 489 / 736 | 3710 | 796 / 1359 | 39.2 | 94 | P5 failed, void (lag 33 ms) |
| no deferral | 11 | 294 / 535 | 400 / 890 | 177 / 290 | 442 / 553 | 385 / 634 | 3508 | 997 / 1221 | 39.4 | 96 | void (lag 19 ms) |
| no pacing | 11 | 2417 / 4300 | 4040 / 5185 | 178 / 283 | 300 / 360 | 3868 / 5645 | 3344 | 764 / 895 | 41.1 | 96 | P5 failed, void (lag 107 ms) |
| no spread | 11 | 228 / 592 | 315 / 774 | 202 / 283 | 302 / 347 | 467 / 702 | 1666 | 711 / 879 | 39.7 | 90 | void (lag 12 ms) |

Both P5 failures are intact streams that waited over 1 s for a reply. The run without pacing stalled for seconds at the hosting restarts,
which suggests that pacing matters on a saturated machine. One void run does not show it. An earlier trial of main with seed 1 passed.

## A window for idle circuits

At full scale (run 6 in [congestion collapse](congestion-collapse.md)) the second transit death stalled intact streams for up to 1.6 s.
All 124 gaps over 400 ms from 56 to 59 s were on one link, from a transit router to one of the busiest egresses. Every ingress had moved its
idle circuits within the same second, and the switches queued on that link ahead of live traffic. Each late switch was also repeated,
with a probe. Whether the link or the egress's reader was the slow part was not measured.

| Option | Verdict |
|---|---|
| A longer deferral | Only moves the load at which it happens, and delays new backups in every network. Not built. |
| Back off the repeats | They start at 300 ms, so this gains little in the first second. Not built. |
| A low-priority queue at the egress | Reorders a circuit's switch and its data. Not built. |
| A window of unacknowledged switches for each ingress and egress | Chosen. With an eighth of the circuits as the window, the queue at the egress is an eighth of the burst, however slow it is. |

The same commit spares the first probes toward an egress whose own links are down. `hot-service.yaml` on one machine, alternating:

| Build | Seed | T1 warm | T1 cold | Warm, silent death | Warm, reset | T4 p99, silent / reset | Million TCP segments | Verdict |
|---|---|---|---|---|---|---|---|---|
| cf16d79 | 12 | 172 / 219 | 196 / 241 | 176 / 194 | 139 / 192 | 754 / 200 | 9.86 | pass |
| cf16d79 | 13 | 104 / 248 | 182 / 304 | 245 / 250 | 91 / 103 | 769 / 200 | 9.42 | pass |
| cf16d79 | 14 | 143 / 248 | 193 / 279 | 244 / 249 | 153 / 202 | 782 / 250 | 9.34 | pass |
| 75fe9b3, shared packets | 12 | 172 / 248 | 210 / 251 | 180 / 252 | 119 / 167 | 886 / 200 | 9.47 | pass |
| 75fe9b3, shared packets | 13 | 134 / 248 | 155 / 255 | 150 / 253 | 87 / 106 | 815 / 200 | 8.98 | pass |
| 75fe9b3, shared packets | 14 | - | - | - | 5312 / 6127 | 14298 / 14279 | 11.46 | fail |
| f3d57bb, and the window | 12 | 183 / 306 | 241 / 410 | 212 / 289 | 272 / 350 | 790 / 315 | 9.65 | pass |
| f3d57bb, and the window | 13 | 127 / 247 | 158 / 256 | 195 / 251 | 123 / 175 | 800 / 200 | 9.28 | pass |
| f3d57bb, and the window | 14 | 109 / 248 | 247 / 353 | 145 / 252 | 114 / 172 | 807 / 200 | 9.29 | pass |
| d47e753, and measured controllers | 12 | 178 / 237 | 216 / 318 | 182 / 187 | 217 / 289 | 767 / 200 | 9.44 | pass |
| d47e753, and measured controllers | 13 | 100 / 250 | 157 / 256 | 149 / 252 | 91 / 97 | 782 / 200 | 9.23 | pass |
| d47e753, and measured controllers | 14 | 104 / 247 | 208 / 328 | 146 / 251 | 117 / 202 | 737 / 200 | 9.19 | pass |

Here the egress is fast enough that the window gains nothing measurable, and seed 12 is slower with it after the reset. The evidence for it is
the full-scale runs alone. The failed run is void: the host took half of the machine's processor time, set-up took 57 s and not 14, and
the generator's p99 lag was 1.2 s. It does show what a starved network did without the window: gaps of 14 s, and 985 failed connects.
