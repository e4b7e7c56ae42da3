# Lazy or eager repair

## Problem

When a transit or egress router dies, most circuits through it are idle. v0.2.0 repaired each of them at once, and needed nine pacers to keep that
work from delaying live traffic. The alternative is to repair the route once for all its circuits, and to let whoever sends next move its own stream.

## Measurement

The eager variant is c8dbdfb, removed by the next commit. An ingress that fails a route closes every circuit on it, and their clients resume them at once.
It has no pacing, so it shows the size of the work and not the best possible eager design.

`region-fire.yaml --scale 0.03`, each seed on its own idle 8-core virtual machine, in alternating order. All figures are from the 60 s after the fire. No connect failed.

| Seed | Repair | Warm p99; p99.9, ms | Cold p99.9, ms | Writes for each connect | Data gap p99 at a silent transit router, ms |
|---|---|---|---|---|---|
| 51 | **Lazy** | 86; 91 | 150 | 42.9 | 492 |
| 51 | Eager | 1,534; 2,369 | 3,417 | 68.4 | 1,292 |
| 52 | **Lazy** | 89; 94 | 143 | 43.4 | 531 |
| 52 | Eager | 1,003; 1,632 | 2,375 | 71.8 | 1,743 |

Both eager runs failed P5, because the resumptions stalled intact streams for over a second. Seed 51's was also void: the burst delayed the load generator by 10.7 ms.

## Decision

Lazy. Its price is that the first message on an idle stream may meet the dead route, and then waits for one timeout. `host-speaks-first.yaml` measures that.
