# Beside a ruleset that marks packets, the tunnel stopped every uncovered name

**Found by.** A model reviewing the fix for output firewalls, which caused it. No release had it.

**Symptom.** The machine had an nftables output chain of type `route` at priority 0 that set a mark or a DSCP. While the tunnel ran, every redirected query timed out.

**Cause.** That chain runs while a redirected query has its original destination, so the kernel rerouted the query to the name server's interface. The chain that restores the local destination had type `filter`, and kept that route.

**Fix.** The restoring chain has type `route`.

**Failed attempt.** With that type for every server, an unconnected socket's query to a link-local IPv6 server failed with `ENETUNREACH`, even with no other ruleset. Those servers keep a chain of type `filter`.

**Test.** `TestRedirectedQueriesSurviveRerouting`.

**Cost.** One more output chain, and a route lookup for each redirected packet; not measured.

**Still open.** A query to a link-local IPv6 server fails if such a chain marks it. It does with v0.4.0 too.
A second attempt routed such a query again only if its route's segment size showed that it had left loopback. A connected socket's query then reached the tunnel, and still got no reply, probably because that chain reroutes the reply too.
An unconnected socket's query fails inside the other chain, before any of the tunnel's can act. The attempt was dropped.
