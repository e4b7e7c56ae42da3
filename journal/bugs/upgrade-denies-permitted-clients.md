# In the middle of an upgrade, a region's loss denied permitted clients

**Found by:** a tester (a model), on real processes.

**Symptom:** Two upgraded controllers missed the deletion of one dial policy, and the three of v0.4.1 were then lost. Every client of that service got `PERMISSION_DENIED`, also one whose own policy was untouched.

**Cause:** `feed.ConvertChanges` turned a service that a controller of v0.4.1 names into a suspicion of all its clients. Only a controller that has the edit can end it. A policy for routers, or for all services, did the same to every client.

**Fix:** The same status lists the removed pairs of identity and target, singly or as sets. The replica's announced losses now hold such pairs, and the router saves them. A complete list replaces the names of services and routers.

**Wrong guess:** The first attempt was given up because a status does not say whether its list is complete. It need not: v0.4.1 cuts a list only from 1,024 entries on, so a shorter one is complete, and a longer one keeps the names.

**Limits:** An identity that the status names stays suspected as a whole, since no list shows the loss of an attribute.
v0.4.1 omits from its list what a later edit has restored, and gives up its search for sets after 8 million steps. In those cases a short list can be incomplete, and the router then knows only what a router of v0.4.1 would.
The same holds for a deleted terminator, of which only its own router learns, and for a signing key or an attribute that is removed within the same status as a policy for all services.

**Cost:** `FeedLosses` has two more fields, which only a router's files use.

**Tests:** `TestEditOfPreviousReleaseDeniesOnlyItsClientsBesideAStaleSurvivor`, `TestStatusOfPreviousReleaseSuspectsWhatItMayHaveRemoved`.
