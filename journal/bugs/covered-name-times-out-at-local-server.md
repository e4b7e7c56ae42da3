# A covered name timed out at an unlisted server on the same machine

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing the connectors under systemd-resolved. v0.4.0 did not have it.

**Symptom.** While `tunnel` ran, a query for a covered name to 127.0.0.54 got no answer.

**Cause.** The table of names marks such a query, and a routing rule diverts it to the device. The kernel's table of local addresses precedes every rule, so the query was dropped after routing.

**Fix.** A running tunnel rewrites the port of such a packet to one of its own sockets, and the reply's port back. 127.0.0.54 is exempt like 127.0.0.53, because systemd-resolved's own queries are guarded.

**Test.** `TestTunnelAnswersForUnlistedLocalServer`.

**Cost.** One socket and two chains. The query is still dropped where the kernel refuses payload writes.

**A test that this broke.** `TestEveryNameServerAnswersCoveredNamesThroughTunnel` took a covered answer from a newly listed server on loopback as proof of its redirection. After this fix that answer came earlier, so the redirection changed during later queries and ended one, in about half of the runs. A model reviewing the fix found that. The test now also waits for TCP, which only the redirection serves.
