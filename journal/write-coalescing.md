# When a hop waits to share a write

## Problem

A hop with 1,500 changes of flow a second held each small frame for 1 ms ([node-capacity.md](node-capacity.md)), whatever its process had to do.
About 500 connects a second reach that rate. A connect through `proxy` then took 7.1 ms where v0.3.0 took 1.9, to save CPU that nobody needed.

All runs here are on 4 cores of a 32-core VM with a load average of 20 to 90, alternately. Identical builds differ by a factor of two, so every run is listed.

## Options

`bench forward --window 64 --duration 1500ms` on one core, and `bench overload --node transit --peers 1 --rate 1000 --factor 0 --duration 3s`:

| A busy hop waits | Thousands of frames a second | Median connect, ms | Transit router, µs a connect |
|---|---|---|---|
| Always (6cda8e4) | 311, 441, 502 | 9.9, 10.4 | 87, 83 |
| Never. Only the reader's yield shares writes. | 211, 151, 200 | 2.5, 2.5 | 113, 110 |
| If its process uses half a core | 321, 384, 494 | 2.8, 3.2 | 133, 140 |

- **Wrong guess:** that the yield alone would batch as well at saturation. It forwards less than half as much.
- A higher rate of changes (96 in 16 ms) only moves the step to 2,000 connects a second, and was not measured again.
- The second and third rows were switches in a throwaway build.

**CPU time alone misses a process that others starve.** With three busy loops on the router's core and `--links 16`:

| A busy hop waits | Thousands of frames a second | µs a frame |
|---|---|---|
| Always | 136, 112, 137 | 1.9, 2.3, 1.9 |
| By CPU time (fc4d5b8) | 85, 84, 87 | 3.1, 3.0, 2.8 |
| By CPU time or input delay (4ca8038) | 105, 134, 146 | 2.5, 1.9, 1.7 |

## Decision

A busy hop waits only if its process uses a whole core, or half of its only one, or if the hop's input already waits 1 ms for the CPU.
One core is the bound because a router or host has one lock. Each hop samples the process's CPU time itself, at most once in 16 ms and only while it is busy, so the SDK gains no process-wide state.
Only Linux reports that time here. Elsewhere the input delay alone decides.

| Only this package changed | Before | After |
|---|---|---|
| A connect through `proxy` at 500 a second (`peers overlays --duration 2s --flows 100`), median and worst of three, ms | 9.4 (10.0) | 2.9 (3.9) |
| Median connect over three routers at 1,000 a second, ms | 11.5, 10.3, 10.5 | 2.4, 2.7, 12.0 |
| µs a connect there: transit router | 97, 80, 90 | 140, 153, 113 |
| Egress | 143, 127, 140 | 153, 163, 113 |
| Ingress | 233, 213, 230 | 210, 230, 207 |
| A saturated transit router, µs a frame, 16 in flight for each link | 2.4, 3.5, 3.5, 3.8 | 2.6, 2.9, 2.6, 2.7 |

All rows but the first predate the rule for input delay. In three later pairs at 1,000 a second, connects took 2.3, 4.4 and 3.8 ms without that rule, and 3.8, 3.4 and 3.5 with it.

**The price:** a transit router with spare CPU spends about half as much again on each connect, here 14% of a core in place of 9%.
So costs that are measured at a fixed rate below saturation rise, and capacity does not change.

## The feedback

Sharing writes lowered the CPU use below the threshold, which ended the sharing, so a router stayed at half a core with half of its frames waiting.
A busy process now stays busy down to 40% of the threshold. In `TestSharedWritesDoNotEndTheirOwnCause`, where a shared frame costs half, 49% of the frames waited before, and over 95% do now.

Four cores cannot bring a real router to half a core, so a throwaway build lowered the transit router's threshold to a tenth. `bench overload --node transit --peers 1 --rate 2500 --factor 0 --duration 4s`, alternately, at a load average of 200:

| The transit router | µs a connect | Median connect, ms |
|---|---|---|
| Below its threshold | 66, 66, 55 | 4.3, 4.8, 6.7 |
| Above it, with one threshold | 53, 55, 49 | 12, 8.2, 11 |
| Above it, with two | 57, 56, 54 | 10, 9.4, 10 |

That shows the price of sharing, about 5 ms for a seventh of the CPU. It does not show the feedback, because the router stayed above the threshold either way. The case of 16,000 connects a second was not run.
