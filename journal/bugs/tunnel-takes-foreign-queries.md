# The tunnel took queries that it does not route, and rerouted others

**Found by** a tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A container's published port 53 answered nobody | After destination NAT, the forward hook took its queries for probes | A UDP probe is known by [its zone](../dns-conntrack-zones.md), and a translated connection is none | `TestPublishedNameServerOfContainerKeepsAnswering` |
| Two guests of a bridge lost DNS, and their queries left by the default route | `br_netfilter` shows bridged frames to the hooks of IP | A frame from a bridge passes unless it has a hardware address of this machine | `TestBridgedQueriesPassAndRoutedOnesAreInspected` |
| A LAN's queries left by the default route, and not through its VPN | The tunnel repeated them by its own route | It binds its socket to the client's link if that differs. A rule after the main table finds that link's gateway. | `TestQueriesKeepTheirPolicyRoutes` |

The packet type would have been simpler for bridges, but `br_netfilter` overwrites it.

**What remains.** A query's mark and user are known only to the kernel, so rules on those are followed only for probes. [Strict reverse path filters](strict-rp-filter-drops-policy-routed-replies.md) were fixed later.

**Cost.** Two or three route lookups for each redirected query, only on a machine with another program's routing table.
