# A running voter was demoted, and one more fault ended quorum

**Found by:** a tester (a model), on real processes.

**Symptom:** With `per_region`, a cut line or an import over a thin one demoted a healthy voter. The loss of the leader's region, or one orderly restart, then ended quorum.

**Cause:** The leader demoted any voter that was not current in its own view for 5 s.

**Fix:** Such a voter is demoted only for a current standby of its region. See [voter demotion](../voter-demotion.md) for one that has none.

**Tests:** `TestVoterThatOnlyTheLeaderCannotUseKeepsItsVote`, `TestSeedsWithLastingLinkFaults`.
