# A listener behind slow routes kept its rank

**Found by** a tester (a model), in the simulator. The near hosts of a service were behind links with 25% loss, and its far ones were healthy. Dials took seconds or timed out.

**Cause.** Only an egress could call a listener slow, and its line to the host was clean. The ingress knew that both routes were slow, but used that only to choose between them and to ask for a detour.

**Fix.** If every working route of an entry has crossed a slow link or router for 250 ms, its listeners rank as slow ones, and return as gradually. A router that is late itself begins no such demotion, so lateness causes no new offers. No frame or timer is added.

**Test.** `TestDialsLeaveHostWhoseRoutesAreAllLossyAndReturn`. Without the fix a dial ends in `OUTCOME_UNKNOWN`.

**What stays.** A route that only its own probes find late lowers no rank: only opens renew that score, so the listener would never return. A ticket lists the 16 nearest listeners, whatever their routes.
