# Upgrading one of two tunnels stopped all DNS

**Found by** a tester (a model).

**Symptom.** After the tunnel with the higher rank was upgraded from v0.5.0 or v0.4.1, no name resolved until the other was upgraded too.

**Cause.** The new tunnel chose its conntrack zone before all NAT, and the old one's NAT then took the query. That process looked for the entry in zone 0, and ignored the query.

**Wrong guess.** The first guess was that the two passed each query to each other.

**Fix.** Beside a lower rank whose refusal table has no chain for zones, the new tunnel takes only the UDP queries that this rank has repeated.
v0.4.1 takes only the queries to listed servers, and its name filter also sees those of other tunnels. So the new tunnel chooses a rank whose NAT precedes it.

**Rejected.** Letting the new tunnel always go first would pass the names of v0.5.0 uninspected, because that release takes a higher rank's query for inspected.

**Test.** `TestRollingUpgradeOfLaterTunnelKeepsDNS`, with each earlier release.
