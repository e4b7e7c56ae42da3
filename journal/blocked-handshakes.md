# Firewalls, small MTUs and low descriptor limits

## A path that drops large packets

**Problem.** On a path that drops packets of over 1,400 bytes and sends no ICMP error, TCP connects and the handshake stalls. No command and no dial worked.

| Option | Verdict |
|---|---|
| `tcp_mtu_probing` | A setting of the whole machine, at both ends, that acts only after seconds |
| Lower the segment size of the open socket | Linux fixes it in the TCP handshake |
| Connect again with a small size after a stall | An overloaded server looks the same, and would get twice the handshakes. It also misses a hole in the upload direction, which the handshake may pass |
| Always ask for segments of 1,220 bytes | Chosen, except for links (below). The client's option bounds both directions, from the first packet on |

At first only the last was built. Loopback, and private addresses on routes with jumbo frames, keep their size, since a clamp there would multiply the packets.

**Cost.** By arithmetic, on Ethernet 93.1% of the line is payload in place of 94.1%, in 20% more packets. Other systems set no size, and a path below 1,280 bytes still fails. The error then names the MTU as a possible cause.

### Links start at full size

The cost was measured later: 1 GB from a proxy through one router to a host, over two veth pairs with MTU 1500, four runs each in alternation on a busy machine.

| Offloads | Segment | Packets on both pairs | Router's CPU seconds | Both ends' CPU seconds |
|---|---|---|---|---|
| TSO and GSO | small | 64,700 to 64,900 before segmentation | 2.48, 2.19, 2.52, 2.63 | 5.67, 5.13, 5.84, 6.10 |
| TSO and GSO | full | 64,400 to 65,000 before segmentation | 2.81, 2.26, 2.06, 2.65 | 6.43, 5.25, 4.72, 6.18 |
| none | small | 1,705,000 to 1,711,000 | 4.46, 4.11, 3.99, 3.08 | 8.63, 8.05, 7.99, 6.36 |
| none | full | 1,425,000 to 1,437,000 | 3.64, 3.88, 3.34, 3.22 | 7.46, 7.75, 6.92, 6.55 |

With offloads no cost in CPU shows. Without them a router's median is 16% higher, though the ranges overlap. The wire has 20% more packets either way, which matters where a cloud limits packets.

So links, which carry all traffic between routers, start at full size and learn from a stall (`transport/segment_size.go`). Their heartbeats already close a stalled connection, and streams resume on the next.
A wrong guess was that `TCP_INFO` tells a hole from a paused peer. It does for uploads. In the download direction the dialer sees only silence while its own data is acknowledged, so silence counts too.
A false positive costs only the small size. The common one, a cut, is removed by the connect that then fails: after a cut of 12 s the link was at full size again.

| Hole of 1,400 bytes on a link | From the start | Added later |
|---|---|---|
| Toward the listener | one stall of 8.2 s | 8.1 s |
| Toward the dialer | the first dial works after 10.1 s in place of 2.2 s | 6.3 s |
| Both | the first dial works after 10.8 s | 8.2 s |

Devices and commands stay small. They are on the unknown paths, and many are short processes that would pay that stall at each start and for each router.
The handshake cannot serve as their probe, because the client's messages fill no segment. Connections to controllers stay small too: a stall there would delay consensus or revocation.

## Names in the handshake

Nodes verify certificates by cluster and role, so no configuration set a server name. A firewall that permits by name dropped every handshake. `StartTLS` now sets it from the address.
It also explains a certificate that no cluster has issued, by its issuer. A firewall may copy a node's URI, so the check compares the URI's cluster with the issuer's organization.

## A PROXY header of two segments

HAProxy closes a connection whose first segment holds part of a header. Cutting every large header would take attributes from the servers that wait for the rest, and a warning alone leaves the connections failing.
The host therefore asks the server once, with a health check's header whose last byte comes late, and cuts only for a server that refuses it. A TLV counts the omitted attributes.
The first large header of every 10 minutes waits 250 ms at a tolerant server.
With 64 attributes, HAProxy and nginx (with a 4 KiB buffer) each served 20 of 20 connections. HAProxy with `maxconn 1` still served at most 1: the probe waits in its backlog, which looks like tolerance.

## Descriptors

Fixed limits of 2,048 and 4,096 connections let idle ones take all of 1,024 descriptors, and with them a controller's snapshots and its local socket. Each limit is now also a share of the process's.
Shares alone do not bound authenticated peers, and counting every socket would need a hook in each package. A new descriptor is always the lowest free one, so its number tells how many are in use.
A socket for a peer that lands among the top sixteenth is closed.
