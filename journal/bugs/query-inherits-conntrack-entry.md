# A query inherited the conntrack entry of another

**Found by** a tester (a model), and by `TestUncoveredNamesResolveThroughFaultsOfEitherProcess`, which failed about one loaded run in ten.

| Trigger | Symptom | The inherited entry |
|---|---|---|
| The tunnel starts while a kept socket awaits a reply | Public addresses for as long as the client is active | The reply had created it backward |
| A name server answers after the tunnel has given up | 1% of the queries got a public address | The same |
| The tunnel crashes with queries pending | The same, for 30 s | The tunnel's own |
| A stop or crash, and a new socket draws a used port | The query is refused | It led to the closed socket |
| A pause, `--remove`, or a start after both processes crashed | A kept socket has no DNS while it retries | It led to the paused process, the removed device, or a closed socket |
| A pause, and a slow name server or TCP | No answer. `TestForwardFirewallJudgesNameServersOfTunnelsClient` failed once in a pause, probably so. | None: the resolver process deleted its own entries, to return its clients to the tunnel |

**Cause.** The choice of a query's target lived in a conntrack entry, which outlives sockets and processes.

**Fix.** [Each UDP query gets the zone of its target](../dns-conntrack-zones.md), and a filter refuses what is not translated. The code that deleted entries is gone.

**Failed attempts.** Deleting the entries earlier [changed nothing](../stopped-tunnel.md#the-handover-fails-under-load). Deleting each after its last reply fixed only the fourth row.

**A race in the test harness.** With the fix, `TestForwardFirewallJudgesNameServersOfTunnelsClient` still failed one loaded run of 60. A query was answered 1 ms after `SIGSTOP`, which only the tunnel can have done, before any of its threads had taken the signal.
The test took that answer for the resolver process's, and asked again within the lease of 4 s. The launcher now returns from `SIGSTOP` once the process has stopped. The test is unchanged.

**Tests.** `TestCoveredNamesStayPrivateAndOthersResolveThroughRandomFaults`, `TestConnectionToNameServerThatIsOlderThanTunnelIsReset`.
