# Backup paths, or reroute by the owner alone

## Problem

A backup costs a second path search in each dial, a longer ticket, probes, and a request to replace each broken backup.
Asking the owner after a failure costs one round trip, which is small beside 620 ms of detection.

## Options

- **Backup paths** (main).
- **Owner alone** (`5fccefb`, reverted by `d1a962c`). Controllers compute no backup, and the ingress requests none. To be fair to
  it, the ingress uses an offered path without probing it first, and repeats a request after 100 ms instead of 500 ms.

## Results

The [method](repair-pacing.md#method) is shared. Times are in ms, and latencies are p99 / p99.9.

| Build | Seed | T1 warm | T1 cold | Warm, transit deaths | T3 | T4 p50 / p99 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| main | 11 | 161 / 280 | 238 / 313 | 277 / 316 | 3582 | 668 / 795 | 22.3 | 88 | pass |
| main | 12 | 173 / 185 | 207 / 231 | 180 / 197 | 3534 | 700 / 783 | 22.9 | 89 | pass |
| main | 13 | 136 / 253 | 160 / 226 | 180 / 278 | 3539 | 673 / 816 | 24.1 | 90 | pass |
| main, repeat | 11 | 174 / 287 | 246 / 320 | 280 / 312 | 3556 | 733 / 820 | 21.9 | 88 | pass |
| main, repeat | 12 | 156 / 182 | 212 / 230 | 178 / 185 | 3615 | 682 / 753 | 23.4 | 88 | pass |
| main, repeat | 13 | 156 / 283 | 212 / 326 | 263 / 293 | 3545 | 702 / 873 | 25.3 | 90 | pass |
| owner alone | 11 | 283 / 729 | 271 / 933 | 606 / 778 | 3591 | 717 / 837 | 21.8 | 88 | pass |
| owner alone | 12 | 160 / 652 | 264 / 710 | 486 / 732 | 3568 | 717 / 871 | 22.4 | 88 | pass |
| owner alone | 13 | 251 / 716 | 200 / 680 | 507 / 802 | 3576 | 696 / 836 | 24.0 | 90 | pass |

With a live owner the variant meets T4 as well. What it misses is T1. The likely cause, not isolated by a run: an open sent into
a dead transit router has no second path to be repeated on, and waits for detection. Dialing again after an unacknowledged open
might recover that, and was not built.

## When the owner is gone too

The same population for 44 s. The busiest transit router is killed at 6 s and returns at 10 s. At 18 s the busiest one dies silently
with the east controllers, and returns at 23 s. The survivors are paused from 30 to 36 s, and the busiest one is killed at 31 s.
Data gaps are p50 / p99 (streams). The history records no gap below 200 ms, so 200 is an upper bound. No stream was lost.

| Build | Seed | Reset, owner alive | Silent, with the owner | Reset, no controller | Verdict |
|---|---|---|---|---|---|
| main | 11 | 200 / 253 (270) | 751 / 854 (320) | no gap recorded | pass |
| main | 12 | 200 / 200 (280) | 719 / 754 (247) | no gap recorded | pass |
| main | 13 | 200 / 200 (298) | 674 / 781 (418) | 200 / 200 (127) | pass |
| owner alone | 11 | 200 / 200 (248) | 727 / 1523 (234) | 5287 / 5397 (175) | pass |
| owner alone | 12 | 200 / 200 (208) | 1470 / 1522 (235) | 5238 / 5377 (101) | pass |
| owner alone | 13 | 200 / 200 (255) | 738 / 1473 (268) | 5245 / 5365 (46) | pass |

main misses the 250 ms reset target once, by 3 ms. In its runs with no gap recorded, the router killed at 31 s was the one killed at 6 s. Streams that had already moved count only if they
record a gap, so the number that crossed it is unknown.

With no controller, the variant's gap lasts as long as the outage. For that reason it also fails the deterministic ownership simulation, which
requires a stream to survive a transit crash with no controller.

## Decision

Backup paths stay. They keep warm p99.9 under 300 ms instead of 650 to 730 ms, halve the p99 gap when a router dies with the owner,
and work with no controller. Their CPU and memory are below the noise at this scale.
