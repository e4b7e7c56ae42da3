# A disabled host took new connections after it restarted beside the minority

**Found by** a model reviewing the failover fixes with real processes. It was never released.

**How it showed.** The controllers were split, and a host's router reached only the minority. The majority disabled the host, which then restarted. It got 6 of 12 new connections, through a router that reached all controllers.

**Cause.** The fix that takes presence from a stale controller had an informed one judge only the policies. The listener's weight came from the stale answer.

**Fix.** The informed controller also names the disabled listeners, and the router gives them the weight 0.

**Test.** `TestMinorityEnablesNoDisabledHost`.

**Cost.** One wire field, `TicketReply.disabled_bindings`. A v0.4.0 controller does not send it.
