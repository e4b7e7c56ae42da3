# The tunnel and the machine's firewall damaged each other

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A dormant table and a flushed chain were not restored. A ruleset that was saved while the tunnel ran failed to load with `EPERM`, so the machine had no firewall.

**Cause.** The tunnel compared only some chains' rule counts. The listing named the table that the running tunnel owns.

**Fix.** After each notification that names a tunnel's table, a digest of all its kernel messages is compared. The owned table has a random name with a final space, which `nft` drops when it loads a listing. Sets and base chains have their version in their names. The unit starts after `nftables.service`.

**Rejected.** A table without an owner, guarded by its lease alone. It was built, and `TestEveryNameServerAnswersCoveredNamesThroughTunnel` failed: queries in the 4 s after a crash left conntrack entries that later clients inherited.

**Test.** `TestTunnelAndMachinesFirewallKeepEachOther`.

**Cost.** Each start rebuilds the tables.
