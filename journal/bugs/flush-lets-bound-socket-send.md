# After a flush, a bound socket sent covered traffic in clear

**Found by** a model, in a review of the routing rules.

**Symptom.** Between `nft flush ruleset` and the repair, a socket that was bound to the uplink reached a covered address, over IPv4 and IPv6. A paused process made that last.

**Cause.** Such a socket skips every route on another link. IPv6 goes on to the main table, and IPv4 takes an unreachable route to mean that the destination is on the link. So only the firewall's drop stopped it.

**Fix.** The process that sets the firewall also keeps it in an owned table, which a flush skips. The whole table is copied, because the drop alone would also take the replies of servers.

**Cost.** Each packet passes the firewall's chains twice, and each change of the covered subnets loads two sets. Neither was measured. Linux before 5.13 has no owned tables.

**Still open.** A flush after both processes have ended removes both tables, and the refusal of queries. These ways outside nftables were considered and not built:

| Option | Objection |
|---|---|
| A rule for port 53 whose table has a suppressed route to the device, and `prohibit` behind it | It refuses exactly while the device is gone. A bound socket skips both routes, and systemd-resolved binds its sockets. |
| An IPsec policy that blocks port 53, behind one with a lifetime that the processes renew | A step of the clock or a resume ends the lifetime, and so all DNS. |
| IPsec policies for the covered subnets, with the last priority | They would be a third copy of the exemptions, and a route lookup knows nothing of replies. |

**Tests.** `TestFlushedRulesetLetsNoBoundSocketSendBesideEitherProcess`. `TestCoveredNamesStayPrivateAndOthersResolveThroughRandomFaults` gained a flush and a bound socket, and fails without the fix.
