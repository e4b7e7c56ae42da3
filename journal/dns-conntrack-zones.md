# Each UDP query gets the conntrack zone of its target

**Problem.** The kernel translates only a flow's first packet, and its conntrack entry outlives the socket and the process that it was made for. A reply can also create one backward.
So a query could inherit "go to the name server" or "go to a dead process". Five functions deleted such entries, and a tester (a model) found [more cases](bugs/query-inherits-conntrack-entry.md) in an hour.

**Rule.** A chain before conntrack chooses the target of each datagram, and states the choice as a zone. The translation depends on the zone alone, so all entries of a zone are alike, and an old one is as right as a new one.

| Target | Zone |
|---|---|
| A process's socket | The number of its port. A later process that draws the same port inherits entries that lead to itself. |
| Port 54 of the device | A hash of the tunnel's DNS address. Both processes share it. |
| A probe of the forward firewall | 1023. Probes are dropped before conntrack confirms them, so the firewall judges every datagram. |
| None: the tunnel's own queries, and refused ones | 0, where no client's query looks for a translation |

A second filter follows destination NAT, and refuses every query that is neither translated nor the tunnel's own. It covers TCP, and the time in which both processes are dead.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Route queries to the device by a mark, with no translation | No rule precedes the local table, so it misses a server on the machine, such as the stub of systemd-resolved. A socket that is bound to an interface cannot be routed to another. |
| `tproxy` | It acts only before routing, so local queries need the same route. The reply needs a socket at port 53, which a server on the machine may have. |
| Copy each query with NFLOG, and drop it | A drop in the output hook fails the client's `send`. |
| NFQUEUE | The test machine's kernel has no `queue` statement. |
| The filter alone | It ends the leaks, and turns each into a refusal for as long as the client keeps its socket. All deletions would stay. |
| A random zone for each datagram, in the original direction only | The nftables library cannot encode a zone's direction. Such a zone would also match an entry that a reply has created. |
| **A zone for each target, and the filter** | Chosen. No code deletes an entry any more. |

TCP stays in zone 0. Its entry rightly lasts as long as its connection, and the last segments of a crashed process would lack the rule that gives them a zone.

## What changed with it

- A process that stops empties its lease, and deletes its table only after its last reply, which needs the table's zone.
- The lease's key was the conntrack direction, which does not exist before conntrack. It is now the mark and 0.
- A forwarded query to another server is always a probe, so a client's second query no longer needs the input firewall, and a new forward rule applies at once.
- A forwarded query opens one netlink socket, where it opened three.

**Cost.** A kernel without conntrack zones gets no redirection, like one without nftables. Each packet passes up to three more chains for each hook, which was not measured.
A tunnel of an earlier release on the same machine [needs its queries left in zone 0](bugs/upgraded-tunnel-stops-dns-beside-older-one.md).
