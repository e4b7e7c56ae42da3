# The upgrade showed no divergence, and a later write stopped all writes

**Found by** a model testing the operator's tools, with real processes.

**How it showed.** One controller's snapshot lacked a [dropped write](conditional-write-lost-in-replay.md) whose policy had since been deleted. The upgrade ended with no warning.
The next new policy, at any later time, got another ID there, and all controllers became `diverged`.

**Cause.** The state hash covered the objects, and not the last assigned ID of each kind.

**Fix.** It covers both, so the divergence shows during the upgrade, where the changelog says to look for it.

**Rejected.** The activation of revision 2 could carry the counters and spare the recovery. Its proposer does not know the greatest ones, so it would either reuse IDs or skip some in every healthy cluster,
and the counters also number the names of staff and tell whether a provider was ever deleted.

**Test.** `TestStateHashCoversTheLastIDs`.

**Cost.** Twelve short hashes for each applied batch. Such a cluster still needs a forced recovery.
