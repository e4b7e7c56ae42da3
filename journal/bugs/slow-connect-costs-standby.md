# One slow TCP connect left a device without a standby

**Found by** a model that checked the promises on starved cores.

**How it showed.** A site's second router seemed over 10 ms away, and was not measured again for an hour. With no controller, the loss of the ingress then ended the device's access.

**Cause.** One sample decided, and a pause of the device or its radio inflates a sample.

**First attempt.** Every far router was measured three times, and `TestOnlyRouterOnLANIsStandby` was loosened from 4 attempts to 10. Its bound is 4 again.

**Fix.** The close of the measuring connection gives a second sample. A router is measured again, after 7 s, 1 minute and 8 minutes, only if the two differ by over a quarter, or the first is at most 20 ms.

**Tests.** `TestSlowConnectIsMeasuredAgain`, `TestOneSlowConnectCostsNoStandby` and `TestCloseTimedMeasuresOnlyAnAnsweredClose`.

**Cost.** A measuring connection stays open for one more round trip. Two equal delays of over 20 ms still pass for distance.
