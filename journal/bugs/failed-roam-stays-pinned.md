# A failed `Roam` took effect later

**Found by** a model testing the SDK and the connectors. It was a lead from reading the code. After a second `Roam` had replaced a pending one and failed too, the first one's router stayed preferred.

**Cause.** The second call saved the router to restore before the first had been undone.

**Fix.** It saves the router afterwards.

**Test.** `TestFailedRoamsPinNoRouter`.

**Cost.** None.
