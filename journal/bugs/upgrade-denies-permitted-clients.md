# In the middle of an upgrade, a region's loss denies permitted clients (open)

**Found by:** a tester (a model), on real processes.

**Symptom:** Two upgraded controllers missed the deletion of one dial policy, and the three of v0.4.1 were then lost. Every client of that service got `PERMISSION_DENIED`, also one whose own policy was untouched.

**Cause:** `feed.ConvertChanges` turns a service that a controller of v0.4.1 names into a suspicion of all its clients. Only a controller that has the edit can end it.

**Why it is open:** The status of v0.4.1 also lists the removed pairs of identity and target, but that list does not describe the whole edit. It never shows a terminator, a port, `close_on_session_expiry` or an attribute: the first three only add the service's name.
So the deletion of a policy gives the same status as that deletion together with the removal of a port of its service. A router cannot admit the other clients after the first and refuse them after the second, and a wrong denial is better than a leak.

**Failed attempt:** Routers trusted a list of fewer than 1,024 entries, which v0.4.1 does not cut, in place of the names of services and routers. The permitted client then connected. A tester (a model) found two leaks on real processes, beside stale survivors:

- A deleted terminator and a terminator's old target took 6 of 6 dials, since only the dropped name of the service announced that edit.
- A removed attribute reached the server in 5 of 5 PROXY headers. The same edit narrowed a policy for all services, and such a status names no identity.

The change was reverted. `TestStatusOfPreviousReleaseSuspectsMoreThanItsDenials` covers both statuses.

**Test:** `TestKnownIssueEditOfPreviousReleaseDeniesOtherClientsBesideAStaleSurvivor`, which is expected to fail.
