# `router_reachable` was 1 for a router that reached no controller

**Found by** a model testing the operator's tools.

**How it showed.** A router kept its links and lost every controller. Its devices could no longer log in, and the metric behind `HoldfastRouterUnreachable` stayed 1.

**Cause.** The metric took a neighbor's link for proof.

**Fix.** It also requires a control connection. The alert and the dashboard take the maximum over all controllers, so one lost connection fires nothing.

**Test.** `TestRouterWithoutControlConnectionIsUnreachable`.

**Cost.** A query of a single controller's series now shows that controller's own connection.
