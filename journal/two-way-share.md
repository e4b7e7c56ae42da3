# A line that is full in both directions

## Problem

The bound of `TestSaturatedLineStaysFullWithAShortQueue` for two directions had been lowered from 80% to 76%, "for the order in which goroutines run".
Even that failed: 1 of 24 runs under the race detector gave 75.9%, and 1 of 25 without it 72.1%. The order of goroutines only chooses among the controller's equilibria,
and in one of them a direction that yields to the other's queue stays starved.

## Options

*Share* is the part of the other direction's queue that a hop counts as its own. *Clear* is that queue, in target delays, below which the hop may still grow.
Least goodput and longest median delay over the two-way cases of the model line:

| Share | Clear | Runs | Goodput | Delay |
|---|---|---|---|---|
| 2/3 (v0.3.0) | 1 | 25 | 72.1% | 20.6 ms |
| 1/2 | 1 | 25 | 77.0% | 36.5 ms |
| 1/3 | 2 | 25 | 82.7% | 23.7 ms |
| 1/3 | 2 | 100, race detector | 78.3% | 31.1 ms |
| 1/4 | 2.5 | 40, race detector | 79.6% | 29.4 ms |
| 0 | 1 | 25 | 81.4% | 30.1 ms |
| **1/6** | **2.5** | 230, race detector | 81.8% | 27.1 ms |

**Wrong guess:** that 25 runs without the race detector show the worst case. The detector's scheduler reaches equilibria that they do not.

The constants were tuned on the model, so they were checked on a shaped line with 20 ms and real TCP: `bench link --direction both`, alternately, three runs each on a busy machine.

| Line, streams | Mbit/s before | After | Median echo before | After |
|---|---|---|---|---|
| 3 Mbit/s, 2 | 4.00 to 4.85 | 4.18 to 4.70 | 56 to 72 ms | 65 to 70 ms |
| 3 Mbit/s, 64 | 3.98 to 4.72 | 4.05 to 4.58 | 55 to 139 ms | 64 to 150 ms |
| 20 Mbit/s, 2 | 28.9 to 31.3 | 31.9 to 33.0 | 59 to 65 ms | 64 to 66 ms |
| 20 Mbit/s, 64 | 27.5 to 32.7 | 31.7 to 32.0 | 51 to 122 ms | 67 to 115 ms |

The worst runs improve and the rest is within the noise. The test's bound is 80% again.
