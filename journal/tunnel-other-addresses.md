# A covered server has other addresses

## The problem

A service covered `203.0.113.0/24`. Behind DNS64 a server's name also got `64:ff9b::cb00:7105`, the client preferred that, and the connection left in clear.
The same server can be reached by a prefix of the network's own, by a client that makes the address itself or uses 464XLAT, by its own IPv6 address, and by the hints of an HTTPS record.

## Options

| Option | Result |
|---|---|
| Remove AAAA records that contain a covered address in any layout of RFC 6052 | Not built. With `10.0.0.0/8` covered, each layout matches one real address in 256. |
| Learn a prefix from any answer whose AAAA contains its A | Not built. Any domain could then pull IPv6 networks into the tunnel. |
| **Route each IPv4 route under each NAT64 prefix** (kept) | It needs no DNS, so it covers literals, DNS over HTTPS and a LAN's 464XLAT, and it stays while the tunnel is stopped. Prefixes come from the standard, from `ipv4only.arpa` and from router advertisements. |
| **Withhold a name's uncovered addresses if it has a covered one of the other IP version** (kept) | It needs no prefix, so it covers the time before discovery, a stopped tunnel on a new network, and native addresses. |

A restart finds the prefixes in the kernel's routes for the range, so they need no file. The kernel already sends an IPv4-mapped address as IPv4, and 464XLAT on the machine itself comes after the tunnel's rules.

If the lookup of A records fails, the AAAA query gets `SERVFAIL`. In the other direction the answer passes after 2 s, because some name servers fail every query for AAAA.

The first version asked for `ipv4only.arpa` on every machine with a covered subnet, which a test of forwarded updates noticed. It now asks only on a machine with an IPv6 address.

## Cost

One more query for each answer with an uncovered AAAA record while an IPv4 subnet is covered, and the reverse. One route for each IPv4 route and prefix. One query a minute to each name server.
A dual-stack server in a covered subnet is no longer reachable by name on the ports that no service covers.

A client that resolves over HTTPS still gets a server's native IPv6 address. Only covering that address helps.
