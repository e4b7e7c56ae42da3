# A listener behind slow routes kept its rank

**Found by** a tester (a model), in the simulator. The near hosts of a service were behind links with 25% loss, and its far ones were healthy. Dials took seconds or timed out.

**Cause.** Only an egress could call a listener slow, and its line to the host was clean. The ingress knew that both routes were slow, but used that only to choose between them and to ask for a detour.

**Fix.** If every working route of an entry has crossed a slow link or router for 250 ms, its listeners rank as slow ones, and return as gradually. A router that is late itself begins no such demotion, so lateness causes no new offers. No frame or timer is added.

| Loss on the uplinks of the preferred host's router | Late or failed of 12,000 early dials in 20 s: before; after | Failed: before; after |
|---|---|---|
| 5% | 8,583; 1,070 | 163; 164 |
| 10% | 11,507; 1,496 | 99; 99 |
| 25% | 10,739; 1,394 | 2,791; 343 |

That is the deterministic simulation, with 12 seeds. On real processes, one run each, the tester's scenario gained less, because its dials already left the near region after a while.
At 10% loss they left within 5 s in place of 10, and the simulator repeated 37 dials in place of 8. At 25% they left after about 5 s with and without the fix, none failed, and it repeated 149 and 86.

**Test.** `TestDialsLeaveHostWhoseRoutesAreAllLossyAndReturn`. It has 10% loss. With 25% it failed for one of nine seeds, for the reason below.

**What stays.** A probe of a lossy link can take seconds. Over 30 seeds the last dial took such routes after 1.6 to 4.3 s at 10% loss, and after 1.8 to 5.7 s at 25%, where the promise is 4 s. Until then some early dials end in `OUTCOME_UNKNOWN` (`TestKnownIssueOnsetOfLossEndsEarlyDials`).
A route that only its own probes find late lowers no rank: only opens renew that score, so the listener would never return. A ticket lists the 16 nearest listeners, whatever their routes.
