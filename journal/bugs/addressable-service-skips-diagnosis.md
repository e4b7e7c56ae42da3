# A dead addressable service was reported as reachable

**Found by** two testers (models), with real processes.

**How it showed.** With its only host and that host's router dead, `explain` said "can connect" and `holdfast_service_reachable` stayed 1. `what-if` never listed such a service as lost,
and after its hosts had exited it "has never been hosted".

**Cause.** Such a service may have a million hosts, so the diagnosis only counted them, whatever their state, and `what-if` read a list that omits them.

**Fix.** The diagnosis scans the hosts until it finds a reachable one. If there is none, it keeps one for each router and condition, and those go through the ordinary code.
`what-if` reads every bind, and the warnings read binds until none can apply. A controller remembers the last host of each such service, until it restarts.

**Cost.** An offline service, the count on a service's page and `what-if` scan all of its hosts, with the routing mutex held for one at a time. That was not measured with a million.

**Test.** `TestAddressableServiceHasOrdinaryDiagnosis`, `TestLossPredictionCoversAddressableService`.
