# In the middle of an upgrade, a region's loss denies permitted clients (open)

**Found by:** a tester (a model), on real processes.

**Symptom:** Two upgraded controllers missed the deletion of one dial policy, and the three of v0.4.1 were then lost. Every client of that service got `PERMISSION_DENIED`, also one whose own policy was untouched.

**Cause:** `feed.ConvertChanges` turns a service that a controller of v0.4.1 names into a suspicion of all its clients. Only a controller that has the edit can end it.

**Why it is open:** No fix was built. The same status lists the exact pairs of identity and service, but does not say whether that list is complete: it is cut at a limit, continues in later statuses, and from 1,024 pairs is replaced by sets in a format that routers no longer read. Trusting an incomplete list would admit revoked clients. A fix needs that format again, and pairs in the router's saved losses.

**Test:** `TestKnownIssueEditOfPreviousReleaseDeniesOtherClientsBesideAStaleSurvivor`, which is expected to fail.
