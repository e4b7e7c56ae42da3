# A dead host stayed online behind a router with no controller

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** 80 s after the exit of a host whose router had links and no control connection, `explain` said "Can connect" and `get terminators` said online.

**Cause:** An announcement counted at any age while a neighbor had a link to its router, although that router could not withdraw it.

**Fix:** An announcement is evidence only while the controller hears its router. Otherwise `explain` gives `host_unconfirmed`, a warning that states the condition. "The host is down" would be wrong too: with the host left running, a dial still worked after 80 s with `session_ttl` at 10 s. No controller can tell the two cases apart without a dial.

**Test:** `TestHostAtRouterWithoutControllerIsUnconfirmed`.

**Cost:** `connectable`, `online` and `service_reachable` are false for such a host even if it runs. Routing still offers it.
