# A client with a low source port sent in clear

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A connection from port 800 that was older than the tunnel went on in clear. So did a bound client's after conntrack was flushed.

**Cause.** To keep an older SSH session alive, the firewall took every untracked segment from a port below 32768 for a server's. It also took a remote server that spoke first for a client.

**Fix.** The firewall holds the listening ports, and decides by them in both directions.

**Test.** `TestClientThatIsOlderThanTunnelSendsNothingInClear`.

**Cost.** The ports are read at each check of the system, at least every 2 minutes. A flush of conntrack ends the connections from covered subnets to a newer listener. After `nft flush ruleset` with the tunnel stopped, bound sockets are still not caught: routing rules alone cannot tell them from replies (`TestKnownIssueStoppedTunnelMissesFlushedRuleset`).
