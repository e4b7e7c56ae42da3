# Under systemd-resolved, covered names got public answers

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** With the search domain `office.corp.example` and a service `*.corp.example`, 20 of 20 lookups got the public address. So did an alias of a covered name, and the first lookup after a stop. An uncovered name below a covered one went to the wrong link's server.

**Cause.** The tunnel relied on routing domains. Another link's longer domain wins, an alias is in no such domain, and a domain takes every name below it. The table of names matched only UDP, and systemd-resolved changes to TCP when a datagram is refused.

**Fix.** The queries to every link's servers are redirected to the tunnel, over UDP and TCP, and the cache is flushed when coverage changes. A query that arrives through a routing domain goes to the server of the other links' longest domain. The table of names also matches TCP with and without timestamps, resets such a connection, and refuses data in a SYN.

**Rejected.** A persistent link with the routing domains: while the tunnel is stopped it would also take the uncovered names below them.

**Test.** `TestUpstreamQueriesOfResolvedFailClosed` and `TestUncoveredNameBelowRoutingDomainKeepsItsLinksServer`. With systemd-resolved 252, a stopped tunnel and 16 parallel clients, 0 of 150 covered names got a public address (150 before), and 150 of 150 others resolved.

**Cost.** A start with 200 wildcards took 1.6 s instead of 0.8 s, and with 1,000 4.2 s and 167 MB instead of 2.4 s and 96 MB (single runs on a busy machine). Two gaps remain. Queries over TLS cannot be redirected or matched. While the tunnel is stopped, an uncovered alias gets its covered target's public address, which systemd-resolved then caches for the target too: a reply's names are compressed, and nftables cannot follow a pointer.

**Why both stay.** A query over TLS can only be passed or dropped whole, and a resolver that insists on TLS has no other server, so either a covered name resolves or no name does (`TestKnownIssueQueryOverTLSGetsPublicAddress`).
For an alias, no process runs, and the query names nothing covered. In the reply the target can be a pointer to any part of the question, and dropping every reply with an alias would break uncovered names (`TestKnownIssueStoppedTunnelLetsAliasResolve`).
