# An open UDP flow ignored an edit of `proxy_protocol`

**Found by** a model testing the clients and connectors, by reading. After `proxy_protocol: true` was applied to a terminator, a socket that kept sending still reached the server without a header.
A server that expects the header would drop those datagrams, or take the client's own bytes for it.

**Cause.** An edit replaces the terminator, and the old one keeps its connections with its old settings. That suits a stream, whose header is sent once. A flow has no end while it carries datagrams.

**Fix.** An edit of `proxy_protocol` ends the old terminator's UDP flows. `proxy` and `tunnel` open a new flow at the next datagram. Streams continue.

**Test.** `TestOpenUDPFlowFollowsEditOfProxyProtocol`.

**Cost.** Such an edit can lose the datagrams in flight, and an SDK client must dial again.
