# Measuring controllers that get no calls

## Problem

After the fire, east's routers should all use central (30 ms) and not west (70 ms). Yet east's p99 stood 40 ms above its p50 in every
quiet second, at every scale, and at full scale the west survivor carried more than its share. I took that for deliberate spilling
from a busy central controller. `hot-service.yaml` showed it with central nearly idle.

A router measured a controller's distance from its answer to `Hello`, and afterwards only from calls. `Hello` is answered while
thousands of routers connect. One slow answer ranked central behind west, central then got no call, and the sample was never corrected.

## Options

| Option | Verdict |
|---|---|
| Send an occasional real call to each controller | Adds a far round trip to some connects. Not built. |
| Read the kernel's TCP round trip | Not portable, and blind to proxies. Not built. |
| Have the controller answer one heartbeat in five | Chosen. 800 replies a second at a controller that gets no calls. |

A lower minimum now also shifts the smoothed latency, or the hedge delay would stay inflated for about 20 calls.

## Result

`hot-service.yaml`, seed 11, one run each. The service is in the west.

| | Before (f3d57bb) | After (d47e753) |
|---|---|---|
| East, warm p50 / p99 in a quiet second after the fire | 114 / 156 ms | 113 / 116 ms |
| Warm p99 / p99.9 after the fire | 219 / 320 ms | 209 / 289 ms |
| Cold p99 / p99.9 after the fire | 312 / 385 ms | 274 / 338 ms |

A cold connect asks a controller twice, so it gains twice. Seeds 12 to 14 are in [repair pacing](repair-pacing.md#a-window-for-idle-circuits),
where the router faults hide the gain.
