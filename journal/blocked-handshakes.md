# Firewalls, small MTUs and low descriptor limits

## A path that drops large packets

**Problem.** On a path that drops packets of over 1,400 bytes and sends no ICMP error, TCP connects and the handshake stalls. No command and no dial worked.

| Option | Verdict |
|---|---|
| `tcp_mtu_probing` | A setting of the whole machine, at both ends, that acts only after seconds |
| Lower the segment size of the open socket | Linux fixes it in the TCP handshake |
| Connect again with a small size after a stall | An overloaded server looks the same, and would get twice the handshakes. It also misses a hole in the upload direction, which the handshake may pass |
| Always ask for segments of 1,220 bytes | Chosen. The client's option bounds both directions, from the first packet on |

Only the last was built. Loopback, and private addresses on routes with jumbo frames, keep their size, since a clamp there would multiply the packets.

**Cost.** By arithmetic, on Ethernet 93.1% of the line is payload in place of 94.1%, in 20% more packets. Throughput was not measured. Other systems set no size, and a path below 1,280 bytes still fails. The error then names the MTU as a possible cause.

## Names in the handshake

Nodes verify certificates by cluster and role, so no configuration set a server name. A firewall that permits by name dropped every handshake. `StartTLS` now sets it from the address.
It also explains a certificate that no cluster has issued, by its issuer. A firewall may copy a node's URI, so the check compares the URI's cluster with the issuer's organization.

## A PROXY header of two segments

HAProxy closes a connection whose first segment holds part of a header. Cutting every large header would take attributes from the servers that wait for the rest, and a warning alone leaves the connections failing.
The host therefore asks the server once, with a health check's header whose last byte comes late, and cuts only for a server that refuses it. A TLV counts the omitted attributes.
The first large header of every 10 minutes waits 250 ms at a tolerant server.

## Descriptors

Fixed limits of 2,048 and 4,096 connections let idle ones take all of 1,024 descriptors, and with them a controller's snapshots and its local socket. Each limit is now also a share of the process's.
Shares alone do not bound authenticated peers, and counting every socket would need a hook in each package. A new descriptor is always the lowest free one, so its number tells how many are in use.
A socket for a peer that lands among the top sixteenth is closed.
