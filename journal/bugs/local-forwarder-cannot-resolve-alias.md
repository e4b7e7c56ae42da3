# Behind a local forwarder, an alias of a covered name did not resolve

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model reviewing the fixes of `tunnel`. v0.4.0 did not have it.

**Symptom.** `resolv.conf` named only an unbound on loopback. It got the alias from its upstream server, asked again for the covered target, and got no answer.

**Cause.** The table of names had come to refuse a covered name's query to any server, and only the queries to listed servers were redirected.

**Fix.** The table marks such a UDP query, a rule routes it to the device, and the tunnel answers in the server's place. A query that takes any other route is dropped after routing, by its mark or its traffic class.

**Rejected.** Destination NAT: it holds for a whole flow, so the socket's later queries for uncovered names would lose their server.

**Test.** `TestLocalForwarderResolvesAliasTarget`.

**Cost.** One rule and one route for each IP version. The query still fails over TCP, or if another ruleset overwrites its mark.
