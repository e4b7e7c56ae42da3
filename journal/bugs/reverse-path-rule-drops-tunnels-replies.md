# A firewall's reverse path rule dropped the tunnel's replies

**Found by** a tester (a model).

**Symptom.** With firewalld's default rule `fib saddr . mark . iif oif missing drop`, a gateway carried no covered IPv6 subnet for its LAN. The same rule for IPv4 also stopped the gateway's own connections.

**Cause.** That lookup has no ports and counts as local, so the rule for portless packets made it skip the tunnel's table.

**Fix.** A packet from the device gets the mark that leads to that table.

**Still open.** A rule that omits the mark, precedes priority -90, or judges a reply to a client with a covered address still drops it.

**Test.** `TestRepliesOfTunnelPassFirewallsReversePathRule`.
