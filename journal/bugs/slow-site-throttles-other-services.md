# One slow site made dials of healthy services fail

**Found by** a model testing failover.

**How it showed.** The round trip of one site grew from 60 to 600 ms. 7 of 39 dials of a service at the ingress itself then failed with `OVERLOADED`, and so did most dials of the slow service, which worked. Refusals also outlasted the lateness by seconds.

**Cause.** The ingress applied one congestion score to every listener. The score ended only by a half-life of 10 s, and lateness was measured against the shortest answer ever seen.

**Fix.** The shared score applies to a listener only if its last open since the congestion began was late, or, if it has had none, the last open over its routes. Each route entry lets one such untested listener a second prove itself, with a burst of 8. A score has no effect after 2 s without a late open. The usual answer time is the minimum of the last two windows of 5 s.

**Test.** `TestSlowHostsThrottleNoOtherService`, `TestCongestionRefusalsEndWithTheLateness`, `TestLineThatStaysLongerIsNotCongested`.

**Cost.** When a shared line fills, each route entry is throttled only after one of its own opens is late. A queue that stands for 10 s counts as the length of the line, up to 1 s. Neither has been measured at full scale.
