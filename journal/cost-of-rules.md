# What fixing the known bugs by rule costs in the fire

**Question.** The policy feed, early data that goes to one listener only, denials from a read index and dated closes all touch the connect path.
The fear was that `DialEarly` would turn refusals into unknown outcomes, and so into repeats or failures.

81af9fb9 and 74bb6479 ran alternately on an otherwise idle machine with 32 cores: `holdfast-sim run scenarios/data-center-fire.yaml --scale 0.1 --seed N --leak-timeout 0`, with seeds 81, 82 and 83.
Each used its own simulator, and the later one's check of P5 is stricter. All six runs passed, and none failed any of its 300,000 connects.

| | 81af9fb9 | 74bb6479 |
|---|---|---|
| After the fire, warm p99, ms | 159, 158, 157 | 119, 120, 119 |
| After the fire, warm p99.9, ms | 238, 235, 238 | 238, 240, 242 |
| After the fire, cold p99.9, ms | 276, 289, 289 | 277, 286, 376 |
| Repeats by the simulator after the fire | 198, 185, 227 | 194, 191, 231 |
| With one controller left, warm p99.9, ms | 236, 166, 236 | 119, 120, 119 |
| The whole run, warm p99.9, ms | 232, 225, 232 | 205, 204, 203 |
| The whole run, cold p99.9, ms | 228, 224, 223 | 255, 261, 254 |
| Writes for each connect, before the fire | 42.4, 42.8, 42.7 | 42.2, 42.5, 42.5 |
| The same after it | 43.6, 43.1, 43.2 | 45.0, 45.0, 44.9 |
| Gap at a silent transit router, p99, ms | 352, 352, 353 | 349, 353, 338 |
| Gap at a killed egress, p99, ms | 277, 297, 402 | 298, 418, 352 |
| CPU seconds of the run | 3,494, 3,103, 3,019 | 3,275, 3,211, 3,153 |

The first run of 81af9fb9 waited 54 s for the host's processors, against 4 to 10 s in the others.

The fear was wrong here: repeats are unchanged. Two figures got worse in every run: the writes after the fire by 4%, and the cold p99.9 of the whole run by about 30 ms. Two got better: the warm p99 after the fire, and the tail with one controller.
My guess for both the writes and the gain is the [notice of an outdated offer](exclusive-early-data.md), which keeps a device from trying a dead host. No change was measured by itself, and the cold tail was not traced.
A later commit halved those notices, and was not measured here.
