# The resolver process keeps a stopped tunnel's filters

**Problem.** After `nft flush ruleset`, a socket that was bound to an interface sent in clear until the tunnel started. A stopped tunnel also covered no new NAT64 prefix, and knew no new listener.
Each was treated as a limit of what the kernel can do alone. But since [the resolver process](tunnel-resolver.md), the kernel is not alone.

**Rule.** Whichever process reads the device also keeps the firewall, the rules and the NAT64 routes.

The first plan was to send the routes and exemptions in the resolver's state. That state follows the kernel's with a delay, so after a crash the resolver could have removed a newly covered subnet.
It reads the kernel's routes and rules instead, which needs no new field, and it only adds routes. With 8 prefixes known it adds none, because routes do not show which is oldest.

**Cost.** On a machine with IPv6 and a covered IPv4 subnet, the resolver process asks for `ipv4only.arpa` once a minute. As with a running tunnel, a packet can pass between a flush and the repair.
`TestResolverRestoresFirewallOfStoppedTunnel` and `TestStoppedTunnelCoversNewNAT64Prefixes` failed before.

## What stays

None of these options was built.

| Way past the tunnel | Options | Verdict |
|---|---|---|
| Both processes are dead, and nftables is flushed | A routing rule that refuses port 53 survives a flush. But a socket's first lookup precedes every translation, so it would refuse a running tunnel's queries too, unless all took a route through the device and its source address. It could not stop a bound socket or a local server. | A limit. Nothing of ours runs, and the administrator has removed what we left. |
| Both are dead, and a server on the machine answers from its own data | No routing rule precedes the local table. A `drop` in nftables would work, but a saved ruleset would then stop local DNS on a machine that boots without a tunnel. | A choice between two faults. The server gets no new data, because its own queries are refused. |
| `DNSSEC=allow-downgrade` with only global servers | `ResolveRecord` selects no global server. `SERVFAIL`, as under `DNSSEC=yes`, would break names that the mode promises to resolve. A validator of our own would need the machine's trust anchors. | A limit of systemd-resolved's interface. That mode already lets an attacker on the path turn validation off. |
| A recursive server on a gateway answers other machines | Forwarding those queries would hide the client from the server's access lists and views, and could make it an open resolver. Taking only covered names needs the name filter that was removed, and misses aliases. Rewriting its replies through NFLOG keeps the client's address, but cannot change a TCP stream. | Open. The last option would fix UDP, and would stop that server's answers whenever both processes are dead. |
