# A route that could not reach the host prevented a spare route

**Found by** a model reviewing the spare routes on real processes.

**How it showed.** With no controller, a host lost one egress, and then the transit router toward its other egress died. A stream whose client sent stalled for 9 s, and one whose server sent for 39 s or more. If the first egress ran but lacked the host, the stream and all dials failed for the 45 s that were observed.

**Cause.** The ingress built a spare only once it knew of a lost link on both routes. It forgot a lost link after 3 s although notices of it kept arriving, never learned of one while its clients were idle, and counted a route to an egress without the host as working.

**Fix.** Each notice renews the record of the lost link. With no controller, the ingress probes one listener of each entry with circuits when one of its own links fails, and every 5 s while the entry is silent. An egress's answer that it lacks the listener then also replaces the other route, if that has lost a link. The first two cases then took at most 2.2 s.

**Failed attempt.** Scanning all entries again every 3 s made the ingress cycle through spares toward a dead egress: 76 probes where `TestNothingIsSentTowardDeadListener` allows 60.

**Test.** `TestLostEgressDoesNotPreventSpareRoute`, `TestEgressWithoutHostDoesNotPreventSpareRoute`.

**Cost.** Those probes, within the ingress's existing budget of 20 a second. That test counts 52, up from 44.
