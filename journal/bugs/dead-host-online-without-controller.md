# A dead host stayed online behind a router with no controller

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** 80 s after the exit of a host whose router had links and no control connection, `explain` said "Can connect" and `get terminators` said online.

**Cause:** An announcement counted at any age while a neighbor had a link to its router, although that router could not withdraw it.

**Fix:** An announcement is evidence only while the controller hears its router. Otherwise `explain` gives `host_unconfirmed`, a warning that states the condition. "The host is down" would be wrong too: with the host left running, a dial still worked after 80 s with `session_ttl` at 10 s. No controller can tell the two cases apart without a dial.

**Test:** `TestHostAtRouterWithoutControllerIsUnconfirmed`.

**Cost:** `connectable`, `online` and `service_reachable` are false for such a host even if it runs. Routing still offers it.

## The first fix hid hosts that other controllers heard

**Found by:** A model reviewing the fix, which cut a host's router from some controllers only.

**How it showed:** With one controller of five cut from that router, `cluster what-if` omitted the lost service in 2 to 7 of 12 calls, and status dropped its warning. When no controller heard both of two hosting routers, `get terminators` showed one as offline and `explain DEVICE` said "cannot reach", while dials worked.

**Cause:** The fix took "this controller does not hear the router" for "no controller does", and each command printed one controller's answer.

**Fix:** Predictions and warnings count the last announcement of a router that has links. `get terminators` merges the answers. The summary comes from the controller with the fewest unconfirmed services, and the verdict on a device states the condition.

**Tests:** `TestPredictionIncludesHostAtUnheardRouter`, `TestTerminatorIsOnlineIfAnyControllerHearsIt`, `TestIdentityVerdictStatesThatHostIsUnconfirmed`.

That left status and `explain DEVICE` with an unconfirmed service if no single controller heard every hosting router. After such an answer, the client now gathers the terminators,
and asks again with the services that have one online. The controller still writes the verdict, so the client needs no copy of that logic.
`TestDeviceVerdictCountsHostThatAnyControllerHears` and `TestServiceThatOtherControllerHearsIsOnline` show it.

**Cost:** Two more rounds of requests while a service is unconfirmed. New fields `hosted_services` and `ExplainResponse.unconfirmed_service_count`. A page that a controller serves itself has only that controller's view, and says so.
