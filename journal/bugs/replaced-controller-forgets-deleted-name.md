# A controller with a new disk logged a deleted identity as `#ID`

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** A stolen device's identity was deleted, and three controllers then started with empty disks. Every later denial had the actor `#2`, and `audit --subject` found none.

**Cause:** A controller learns a deleted name only by comparing its own snapshots, and a router's request had only the ID.

**Fix:** The router passes the name in the device's certificate, and a denial uses it if the identity does not exist. That needs no other controller, so it also holds after all are replaced, and at one that is behind. Late circuit reports already carry name hashes, which `--subject` matches and which the Go client resolves at the other controllers.

**Test:** `TestDenialNamesIdentityThatControllerNeverKnew`.

**Cost:** Each request that a router relays is longer by the name. A router of v0.4.0 sends none. A late circuit event shows `#ID` if no reachable controller remembers the deletion.
