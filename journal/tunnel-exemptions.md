# The tunnel infers no exemption

## The problem

v0.4.1 let a packet for a covered address leave in clear on four kinds of evidence, none of which was proof.

| Evidence | Leak |
|---|---|
| A router answers at the address | Its key and the path exempted every port of that address. |
| The address is a name server's | The same for whatever DHCP named, and for a domain controller's other ports. |
| The socket has a local address | Only nftables sent it back, so `nft flush ruleset` beside a stopped tunnel let it out. |
| Conntrack saw the other side first | That also holds for a flow that is older than its entry. Port numbers served as a guess, which failed in both directions. |

It also followed unsigned lists of services, for controllers of v0.4.0, so an ingress could uncover addresses. Those controllers are no longer supported, and such lists are ignored.

## The rule

A packet leaves only with the tunnel's own mark, to an address and port that no router can choose, or from a server's port. Routing rules decide that. The routes have no holes any more.

## Who declares a router

| Option | Verdict |
|---|---|
| A field of `Router` or `Service`, in the signed view | Not built. It needs a revision of the store, and cannot be set during an upgrade. An operator whose laptop has just lost the controllers cannot apply it. |
| Intercept, and pass on whatever starts with Holdfast's TLS handshake | Not built. `host` would lose its routers whenever `tunnel` stops, and a controller's handshake is that of any HTTPS server. |
| Exempt a listed port if no service covers it | Not built. A router could list port 80 of a server that is covered for 443. |
| **`--exempt` on the machine** | Only machines with other Holdfast programs need it. With a subnet, one entry serves all routers. |

Controllers need no flag. Their addresses are committed already, so the view's statement signs them. What v0.4.1 had verified stays exempt at its port, with a warning, so that an upgrade cuts nothing off.

## What the kernel needed

[The earlier entry](bugs/low-source-port-leaves-in-clear.md) says that routing rules cannot tell replies from bound sockets. They can, by the source port. The difficulty is the reverse path filter, which uses the same rules.

- With `rp_filter=1`, the rule for bound sockets was also what admitted ARP and ICMP from covered addresses. A rule cannot match "no port", so two rules take everything that has a port, and the old one stays behind them.
  The kernel reads an ICMP type as a destination port, so pings count as payload, and echo replies do not. GRE, ESP and the like are listed by number.
- That filter ignores marks, so it would drop the replies to the tunnel's own connection to an undeclared router. Each such connection binds first, and has a rule for its ports while it is open.
- The filter sees ports only while some rule with ports lacks `iif lo`. One such rule is enough, so the rules for servers keep `iif lo`, and a device behind the gateway cannot borrow a server's port.
- Tunnels share the rules, and each must find its own. A mark with the mask 0 matches every packet and is listed unchanged, so it serves as the owner's name.

A new listener has no rule for up to 5 s. Its SYN-ACK is routed to the device, and nftables, which has seen the SYN arrive, reroutes it. Only the strict filter makes its clients wait.

**Failed attempt.** Exempt packets first got the mark of replies. On the tunnel's own DNS queries that bit meant "divert to the device", so a covered name server answered nothing. They need no mark, since a rule matches them.
v0.4.1 saved only one of several nodes at one address, since the first exempted all ports. An upgrade of a real installation lost its router that way, so every node that is listed there at the upgrade inherits the exemption.
A chain named `direction` made the listed ruleset unloadable, which an existing test caught.

## Cost

- Other programs need `--exempt` for a covered router, and UDP servers `--udp-server`. Each omission is logged with the flag's name.
- Protocols other than TCP, UDP and ICMP get no reply from a covered address without `--exempt ADDRESS`.
- A connection from a covered subnet to a machine behind the gateway ends if its SYN came before the subnet was covered, or before the upgrade.
- A listener that opens while `tunnel` is stopped cannot answer covered addresses.
- The listening ports are read every 5 s, and each lookup's statement is longer by the controllers' addresses.

## What remains

A client that uses a server's port is told apart only by conntrack. 
When the lookup fails for a socket that is bound to an interface, IPv4 assumes that the destination is on that link, and only nftables stops it (see [the stopped tunnel](stopped-tunnel.md)).
Every rule or route that refuses is such a failure, and one that succeeds must name that interface. An IPsec policy that blocks would work without nftables, but needs a copy of every exemption, and was not built.
An exempt name has its real address, whose other ports are intercepted only if that address is covered. An attached LAN stays local, as before.

## Tests

`test/e2e/leak_linux_test.go` captures the uplink and searches every packet for plaintext. With v0.4.1 it finds 9 of 16 older flows, three of them TCP through the gateway,
bound TCP, UDP, ICMP, GRE and ESP sockets after a flush, and the other ports of a controller, a router and a name server.
