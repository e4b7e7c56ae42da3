# The tunnel fails closed

The sections on replies and on a standby are superseded by [declared exemptions](tunnel-exemptions.md) and [one allocator for each address](gateway-names.md).
Those on name servers and on names while the process is down are superseded by [the resolver process](tunnel-resolver.md).

[The first tunnel](tunnel.md) was built so that a crash leaves nothing behind. That was the wrong goal: while a gateway restarted, a scanner's datagrams went
to the WAN in clear, and an ICMP redirect kept them there for 5 minutes. It also remembered what it had installed, so a deleted route stayed deleted.
The opposite fault was there too: it took replies to an operator's SSH from a covered subnet, and every record type under a wildcard.

## What stays when the process is gone

| Option | Result |
|---|---|
| A persistent TUN device | Not built. Its routes still go when the link is set down. |
| Unreachable routes in the main table | Not built. A reply must be routed as if they were absent, and no rule can express that. |
| An nftables drop alone | Not built. The kernel sends its ICMP redirect before that hook, and a firewall reload removes the table. |
| **A table of its own, with an unreachable route behind each route, and the drop as well** (kept) | Each covers the loss of the other. The test pauses the process, does the damage, and sends on six routes. |

A route's metric is a hash of the interface's name, so several tunnels share the table and the rules, and a later process finds the routes of a dead one.
A restart adopts those routes until a router answers. They have holes for the routers that a `host` on the same machine is connected to, which the saved services lack.

State is compared with the kernel after each netlink or inotify notification, and then at intervals from 1 s to 2 minutes.
An idle tunnel woke 25 times a second, and the poll of once a second got the blame. Without it there were still 17 to 21: the TUN library has a poll of its own, which is now avoided.

## Replies to a covered subnet

The obvious rule, "a socket that has a local address skips the table", leaks every client that binds its address first. Conntrack alone fails the other way: the kernel
routes a SYN-ACK, and checks a SYN's reverse path, before netfilter sees either, so SSH would break exactly while the tunnel is down. The kept design uses both:
the rule lets such a socket through, and nftables marks what is not a reply and sends it back.

Conntrack takes the first packet that it sees as the client's. That is wrong for an SSH session that is older than the table and prints the tunnel's log,
and for a UDP server that speaks after its entry expired, which would turn the client's next datagram into an exempt "reply". One bit of the connection's mark swaps the directions in both cases.

Found by comparison: a UDP server bound to no address replied from the device's. Ports below 32768 now skip the table too.

What remains: between `nft flush ruleset` and the repair, or after one while the tunnel is stopped, those two kinds of socket are not caught.
A gateway with `rp_filter=1` refuses to forward a packet from a covered subnet. `src_valid_mark` would fix it, and would change other programs' marks on every interface.

## Name servers that are asked in parallel

musl asks every `nameserver` at once. Commenting the others out fixes that, and leaves no resolver after a power loss. `/etc/hosts` has no wildcards.
Kept: the others stay, and a table that the kernel deletes with the process redirects their UDP queries. Each server has its own socket, and a query goes on
only to the server that it was meant for, so a local cache that asks the second server causes no loop.

A real musl program found two faults that a mock client had not:

| Fault | Cause | Fix |
|---|---|---|
| Up to 20 of 200 lookups got the public address | NAT is decided at a flow's first packet. A client that reused the port of one of the tunnel's own queries inherited "no NAT". | Delete the entry before and after each forwarded query: 0 of 200. A conntrack zone for one direction would be neater, and the library cannot encode it. |
| A socket bound to an interface, or a link-local server, timed out | It cannot reach loopback. | Translate to the packet's own source address. |

## Names while the process is down

Covered names must fail and all others resolve, with no process to tell them apart. So nftables matches the question's bytes. It has no variable offsets, so a wildcard needs a rule for each one.

| Version | With 200 wildcards | Result |
|---|---|---|
| A named set for each size of name | A listing of 4,000 lines, start in 0.6 to 1.4 s | `nft -f` refuses the listing. An operator who saves the ruleset would boot with no firewall. |
| Anonymous sets | Start in 2.8 s | `nft list ruleset` prints nothing. |
| **Plain comparisons** (kept) | Start in 0.8 to 1.0 s | The listing loads, and a test checks that. At most 8,192 rules, so more wildcards see shorter prefixes. |

Neither loser was committed. DNS over TCP or TLS is not filtered.

## Bounded tables

One machine, shared with other work at a load average of 60 to 160, single runs. The latencies say only that nothing collapsed.

| Input | v0.3.0 | Now |
|---|---|---|
| One device sends 1,000 SYNs a second for 18 s: another's connects meanwhile, and afterwards | 49 of 67; 0 of 10 | 64 of 64; 10 of 10 |
| Exit after SIGTERM, then | over 20 s | 0.17 s |
| 400 queries a second for a silent name: other lookups answered | 94 of 178 | 136 of 136 |
| 10,000 unread uploads: peak RSS | 1,585 MiB | 923 and 997 MiB |
| The stack's buffers in that heap | 752 MiB | 199 MiB with windows that grow by progress; 134 with headers in their own buffer |
| With 3,000 idle connections, 9 MB down and up, from the gateway; from the LAN | 91, 305; 112, 297 ms | 202, 130; 63, 148 ms |

The rest of that memory is 180 MiB of goroutine stacks, 100 of relay buffers, the overlay's own budget, and the collector's headroom.

## A standby gateway

Names without a wildcard get their addresses in sorted order when the services arrive, so two gateways agree unless their histories differ at a collision.
An address cannot be turned back into a wildcard's name. Asking the other gateway fails when it is dead, and announcing names on the LAN would let any device point an address at another printer. It stays a limit.
