# The resolver process keeps a stopped tunnel's filters

The resolver's input is now [its saved state](bugs/coverage-rebuilt-from-routes.md), and not the kernel's routes alone.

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
| Both are dead, and a server on the machine answers from its own data | No routing rule precedes the local table. A `drop` in nftables would work, but a saved ruleset would then stop local DNS on a machine that boots without a tunnel. | Fixed later: see below. |
| `DNSSEC=allow-downgrade` with only global servers | `ResolveRecord` selects no global server. `SERVFAIL`, as under `DNSSEC=yes`, would break names that the mode promises to resolve. A validator of our own would need the machine's trust anchors. | A limit of systemd-resolved's interface. That mode already lets an attacker on the path turn validation off. |
| A recursive server on a gateway answers other machines | Forwarding those queries would hide the client from the server's access lists and views, and could make it an open resolver. Taking only covered names needs the name filter that was removed, and misses aliases. Rewriting its replies through NFLOG keeps the client's address, but cannot change a TCP stream. | Open. The last option would fix UDP, and would stop that server's answers whenever both processes are dead. |

## A server on the machine

The choice between two faults was a false one. The `drop` only needs a condition that a saved ruleset cannot restore, as the routing rule is for other servers.

| Condition | Verdict |
|---|---|
| `fib` sees the routing rule | Not built. It looks up the packet's own addresses, which are local, so the rule would have to rewrite the destination and restore it. Some kernels refuse that. |
| **The loopback device's group** | Chosen. It ends with the boot or `--remove`, and one match reads it. A group that the administrator has set is left alone, and then the server answers as before. |

`TestLocalNameServerIsRefusedAfterBothProcessesEnd` got the public address before. It also loads the saved ruleset after a removal.

The two remaining rows need new parts, and are open. A gateway's recursive server needs the query taken behind the input firewall, and passed on with the client's address through a conntrack entry, or it would become an open resolver.
`allow-downgrade` needs a second device, as a link for the global servers.

That second link was tried by hand with systemd 252, as a bridge with the global server and `allow-downgrade`:

| Link for the validated query | Result |
|---|---|
| `lo`, or the bridge with no routing domain | "No appropriate name servers". A link needs a matching domain even if the query names it. |
| The bridge with the parent of the covered name | Its queries got no answer, whether it had the tunnel's address or its own. The parent's other names stopped resolving too. |

So the link would take over the parent's names, and needs its own path to the server. That does not show that it cannot work, so the row stays open.

## The handover fails under load

`TestUncoveredNamesResolveThroughFaultsOfEitherProcess` failed once in a full run, with two refused queries in a row as the tunnel stopped. Twelve copies at once on 32 cores, with the race detector in the test, reproduce it:

| Build | Failed runs | Runs in which a covered name got its public address |
|---|---|---|
| 817368fd | 5 of 72 | 1 |
| a4c814ac | 6 of 36 | 1 |
| The same, deleting abandoned flows as soon as the DNS sockets close | 5 of 36 | 2 |

I guessed that a query which reuses a source port follows a stale conntrack entry to the closed socket. Deleting those entries earlier changed nothing, so I dropped that change. The cause was [found later](bugs/query-inherits-conntrack-entry.md).
