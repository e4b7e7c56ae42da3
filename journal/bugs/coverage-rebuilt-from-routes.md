# Coverage was rebuilt from the kernel's routes

**Found by** a tester (a model). The last row was a documented limit.

| Trigger | Symptom | Test |
|---|---|---|
| Another program deletes a stopped tunnel's IPv4 routes | The resolver process rebuilt the firewall without them, and traffic left in clear | `TestResolverRestoresRoutesAndRulesFromSavedState` |
| A stopped tunnel's machine gets a name server in a covered subnet | No name resolved | `TestStoppedTunnelExemptsOnlyCurrentNameServer` |
| A restart with `--tun-socket` | The routes under the network's NAT64 prefix were withdrawn until the next discovery | `TestRestartCoversNAT64PrefixesWithoutTheSystemsRoutes` |
| A stopped tunnel sees a ninth NAT64 prefix | It stayed uncovered | `TestStoppedTunnelReplacesOldestNAT64Prefix` |

**Cause.** The kernel's routes and rules served as the record. Anybody can delete them, a parent shows none, and they have no order.

**Fix.** The resolver's state has the exemptions and the ordered prefixes beside the subnets, and the file of services has the prefixes. The kernel's routes only add to that, because the state follows them with a delay. The name servers are read anew.

**Cost.** Both files gain a field, which older releases ignore. A prefix now outlasts a reboot, until eight newer ones replace it. After a crash, a subnet that was uncovered in the last moment stays blocked until the start.
