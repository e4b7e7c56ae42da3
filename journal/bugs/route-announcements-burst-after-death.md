# Announcements of routes were the largest burst after a death

**Found by** counters in the region's fire. At a twentieth of the fleet, ingresses sent 7,500 announcements in the second after the hosting routers' death, against 850 replies to audits before, and 4,500 frames came back as unreachable.

**Cause.** Every ingress told every listener with a circuit at once, on both routes, including the dead one.

**Fix.** A listener is told once, on the new route. One that is idle and still knows a working route waits for the ingress's next sweep, within 5 s.

**Wrong guesses.** Deferring for all such listeners broke `TestSurvivorTakesOverAndIgnoresPartitionedOwner`, where a host sends after two deaths 2 s apart. So one that has lately sent is told at once.
A tester (a model) then found idle hosts' first messages over 2 s late in 10 of 60 cases with no controller and two paused transit routers, against 2 of 60 before.
With no controller every listener is now told at once, and the same script gave 5 of 54. **That may still be worse than before,** and the cause of the rest is not known.

**Test.** `TestNewRouteCostsAtMostOneAnnouncementForEachListener`. The deferral itself has no test.
