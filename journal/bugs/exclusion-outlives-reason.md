# An exclusion outlived its reason

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A deleted router's address, the hole for a LAN that a laptop had left while the tunnel was stopped, and the subnet of an interface that was down all stayed outside the tunnel.

**Cause.** Exclusions were only ever added, a restart adopted the old routes with all their holes, and an interface counted as attached while it had an address.

**Fix.** Each exclusion has a reason: the identity file, a dial or open connection, or a current DNS answer. They are checked every 5 s. A restart keeps only holes of up to 4 addresses, until it has looked up the routers' names. A link without carrier spares only its own address.

**Test.** `TestExclusionEndsWithItsReason`, and `TestStartWithoutRouterCoversSavedServices`, one of whose cases had required the old LAN's hole.

**Cost.** The identity file is read every 5 s. A router's name with a covered address, or with none, is looked up once a minute.

**While no tunnel runs.** The hole for a LAN still took the default route once the machine had left it. Such a subnet now has an unreachable route in a table that precedes only the default route, so the kernel follows the link by itself
(`TestFormerLANOfStoppedTunnelIsUnreachable`). A copy of the connected route was rejected: it would not return with the link. The cost is two rules, and that a stopped tunnel also blocks replies to a former LAN's subnet.

**No fix.** A local forwarder's upstream server is known only to that program. Its queries look like any other datagram for a covered address, which must not leave in clear (`TestKnownIssueUpstreamOfLocalForwarderIsIntercepted`).
Exempting the forwarder's user would not do: another forwarder, whose upstream server is meant to be reached through the overlay, sends the same datagrams.
