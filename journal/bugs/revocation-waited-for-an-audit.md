# Two revocations waited for an audit

**Found by** a tester (a model), with real processes.

**How it showed.** After the restart of a host's only informed router, revoked streams carried data for up to 34 s. A host that lost the use of its only router kept its server's connection for 50 s.

**Cause.** An egress judges only the accesses that it has seen, and audits alternate between routers. In the second case the egress removed the terminator before the ingress's report of the closed circuit arrived.

**Fix.** A host lists its circuits to each router at which it binds anew. If policy takes a router away and the host has no other 26 s later, it ends its circuits itself. It ends suspended streams too if every router has refused it.

**Tests.** `TestRestartedEgressJudgesOpenStreams` and `TestHostWithoutPermittedRouterResetsItsStreams`.
