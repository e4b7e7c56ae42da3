# A new name server, a dangling link or a second tunnel gave public answers

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A covered name got its public address from a server that DHCP added while the tunnel was stopped, for 7.5 s after the target of a dangling `resolv.conf` link appeared, and whenever a second tunnel ran.

**Cause.** The table of names matched only known servers. Nothing watched a link's missing target. Every tunnel exempted every other tunnel's queries.

**Fix.** The table matches recursive queries to any server. The watcher follows links to the nearest existing directory. Each tunnel has a rank in its mark: a query passes the running tunnels in that order, and a table of names exempts only its own tunnel.

**Rejected.** Matching queries without the recursion flag too: a recursive server on the machine needs those to resolve uncovered names.

**Test.** `TestUpstreamQueriesOfResolvedFailClosed`, `TestTargetOfDanglingLinkIsWatched` and `TestSecondOrPausedTunnelKeepsNamesRight`.

**Cost.** `dig @8.8.8.8` gets no answer for a covered name, on the machine and behind a gateway.
