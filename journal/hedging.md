# Hedged dials, or failover by timeout alone

## Problem

When a controller dies silently, its routers keep sending it dials until they notice. Hedging costs a latency
estimator, a budget and duplicate records. A fixed timeout needs neither of the first two.

## Options

- **Hedging** (main). A call asks a second controller once the first is late by an adaptive margin of 20 to 150 ms.
- **Timeout alone** (`a11ccee`, reverted by `fbd0c2d`). A call moves on after a fixed `attemptTimeout`. To be fair to it,
  it still skips a controller that was silent for one timeout, tries another region next, and accepts a late reply.
  The commit has 150 ms, about twice the longest round trip. It was also run with 800 ms, the connection's own
  `suspectTimeout`.

## Results

The [method](repair-pacing.md#method) is shared. Times are in ms, and latencies are p99 / p99.9.

| Build | Seed | T1 warm | T1 cold | Warm, 5 s after the fire | T3 | T4 p50 / p99 | CPU s | RSS MiB | Verdict |
|---|---|---|---|---|---|---|---|---|---|
| main | 11 | 161 / 280 | 238 / 313 | 156 / 237 | 3582 | 668 / 795 | 22.3 | 88 | pass |
| main | 12 | 173 / 185 | 207 / 231 | 136 / 162 | 3534 | 700 / 783 | 22.9 | 89 | pass |
| main | 13 | 136 / 253 | 160 / 226 | 137 / 190 | 3539 | 673 / 816 | 24.1 | 90 | pass |
| main, repeat | 11 | 174 / 287 | 246 / 320 | 144 / 182 | 3556 | 733 / 820 | 21.9 | 88 | pass |
| main, repeat | 12 | 156 / 182 | 212 / 230 | 146 / 220 | 3615 | 682 / 753 | 23.4 | 88 | pass |
| main, repeat | 13 | 156 / 283 | 212 / 326 | 140 / 153 | 3545 | 702 / 873 | 25.3 | 90 | pass |
| timeout 150 | 11 | 267 / 305 | 308 / 452 | 267 / 306 | 3584 | 761 / 855 | 22.9 | 88 | pass |
| timeout 150 | 12 | 223 / 277 | 377 / 452 | 263 / 268 | 3618 | 699 / 886 | 22.0 | 90 | pass |
| timeout 150 | 13 | 222 / 280 | 314 / 449 | 264 / 269 | 3567 | 691 / 848 | 25.0 | 91 | pass |
| timeout 800 | 11 | 842 / 917 | 314 / 950 | 916 / 919 | 3587 | 680 / 786 | 25.6 | 89 | pass |
| timeout 800 | 12 | 841 / 912 | 877 / 947 | 912 / 915 | 3545 | 685 / 776 | 26.6 | 89 | pass |
| timeout 800 | 13 | 840 / 912 | 874 / 945 | 911 / 913 | 3507 | 665 / 767 | 29.5 | 86 | pass |

## Decision

Hedging stays. In the 5 s after the fire, warm p99 is 136 to 156 ms with it, 263 to 267 ms with the short timeout and
over 900 ms with the long one. It costs no measurable CPU or memory. The 800 ms runs came last, as the machine's load changed,
so their CPU is not comparable.

The short timeout is a respectable design: it meets the p99.9 target in every run, and misses cold p99 over this
shortened window. But it must exceed the longest round trip of any deployment, so a router 3 ms from its controller waits as
long as one 70 ms away. Not measured: a controller that is slow and alive, where a fixed timeout has no budget to bound duplicates.
