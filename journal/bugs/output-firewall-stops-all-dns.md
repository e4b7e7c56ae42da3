# With an output firewall, the tunnel stopped every uncovered name

**Found by.** A model reviewing the fixes of `tunnel`.

**Symptom.** A machine used systemd-resolved, and its firewall permitted only loopback, the tunnel's device and port 53 of its name server. While the tunnel ran, no uncovered name resolved. They did with v0.4.0.

**Cause.** Queries to every link's servers had become redirected, to a random port of the machine's own address. Linux translates before it filters, and the output hook keeps the original interface. The firewall saw a packet that was neither DNS nor loopback.

**Fix.** Two chains enclose the firewall. The first writes the original destination into a redirected query, and the second the translated one. The firewall thus judges the query as it would without the tunnel.

**Failed attempt.** The first rules matched conntrack's port with no protocol before it in the listing. `nft` could not load a saved ruleset, which `TestTunnelAndMachinesFirewallKeepEachOther` showed.

**Test.** `TestOutputFirewallJudgesQueriesAsTheyWereSent`.

**Cost.** Two more chains for each packet that the machine sends; not measured. Where the kernel refuses payload writes, the table is built without them, and the bug remains.

**Still open.** The same review found two more regressions. One is [fixed](local-forwarder-cannot-resolve-alias.md).
A forward firewall that does not permit the tunnel's device drops a LAN's redirected queries, now under systemd-resolved too. It fails closed. [A later change](../tunnel-resolver.md#a-forward-firewall-that-denies-the-device) narrows that.
The forward hook reports the real route, so the two enclosing chains cannot hide the device there. Copying the query after the firewall would not do either: the answer enters by the device, and a rule for replies usually names the WAN interface.
Rewriting replies in place with a netfilter queue might. None of these was built.

**Failed attempt for the forward firewall.** Two sets recorded the clients that had sent a query, and those whose packets had reached the device. For 30 s, a client in only the first set was not redirected.
Its first query was still lost, and the next ones resolved. But a firewall that dropped one query and was then opened left that client unredirected: an alias got its covered target's public address. That is worse than failing closed, so it was not kept.

**Why the redirection stays.** Without it, a forwarded query for an alias gets its covered target's public address, which is worse than a refusal. Any fix must therefore show the tunnel the reply.
Routing only replies through the device would pass a firewall that accepts established flows, but behind masquerading the rewritten reply needs the flow's translated address. That was not built.
