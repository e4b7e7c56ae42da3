# A forwarded query is taken behind the firewall

**Problem.** The tunnel translated every forwarded query to its device before the forward hook, so the firewall saw `holdfast0` and never the name server.
A client that may use the tunnel could reach any server on port 53. v0.4.1 did that only for the machine's own servers. While the tunnel started or was paused, the resolver process relayed for any client that the input hook admitted.

**Rule.** Only the firewall can judge a query, and only with its real interfaces and addresses. So a query passes the forward hook unchanged, and is taken afterwards.

| Option | Result |
|---|---|
| Restore the destination for the firewall, as for local queries | Rejected on paper. The output interface stays `holdfast0`, so `oifname holdfast0 accept` still accepts everything. |
| Probe once for each client and server | The first query is lost, which costs a C library 5 s. Kept for TCP, where it costs one retransmission, and for kernels without NFLOG. |
| NFQUEUE | A verdict cannot route a forwarded packet again, and the test machine's kernel has no `queue` statement. |
| NFLOG, and a reply from a transparent socket | Rejected on paper. Binding port 53 conflicts with a wildcard server on the gateway, and the reply would create a reversed conntrack entry that the client's next query passes through. |
| **NFLOG, and a conntrack entry that redirects the flow to the process's socket** | Chosen. The reply is an established one, from the existing socket. The kernel resolves a clash of one client port with two servers. |

The machine's own servers keep the earlier path. `198.18.0.2` forwards to them for every client of the device, so a verdict would deny nothing, and clients that may use only the device rely on them.
A client that the firewall keeps from the device now stays on probes for those too, so its UDP queries no longer need the input hook.

**Cost.** Two more netlink calls for each new UDP flow to another server. A client's first TCP connection to such a server takes 1 s longer every 5 minutes. A second query on one UDP socket arrives through the input hook, as an established flow.
A gateway with no route to such a server answers no covered name in its place, as in v0.4.1.

Three alternating runs on 3 cores of a machine with a load average above 100, one new socket for each query. None lost a query, and the noise exceeds any difference.

| | Before | Now |
|---|---|---|
| Median of 1,500 queries | 1.9, 1.3, 1.8 ms | 2.1, 1.6, 1.5 ms |
| 6,400 queries from 32 clients | 3.2, 4.2, 3.4 s | 3.0, 2.6, 3.5 s |

With the NFLOG socket made to fail, `TestEveryQueryIsInspectedOrRefused` passed, and a first UDP query was lost as expected.

**Found in the review of the earlier paths.** A probe was recognized by its conntrack mark alone, so a firewall that clears marks would have let it reach the server uninspected. It is now also recognized by its ports.
And the table of another tunnel could take a probe, because all had one priority. They now have the order of the prerouting chains, and the same lease.

**Found by an independent test.** A flow is established only after its first reply. So an input firewall that admits only established flows dropped a second query that came sooner, as glibc's for AAAA can, and the earlier path had passed it.
The conntrack entry is now created as one that has seen a reply (`TestOverlappingQueriesOfOneSocketPassStatefulInputFirewall`).

**Tests.** `TestForwardFirewallJudgesNameServersOfTunnelsClient` got an answer from the denied server before. `TestOnePortAsksSeveralNameServersThroughGateway`.

**A later attempt for the machine's own servers.** Their queries took the same gate as all others, behind a firewall that permits only the device. The client's query to such a server then timed out, and the same query to `198.18.0.2` got that server's answer.
So the change broke those clients and denied them nothing, and was dropped. No design can do better while that address forwards. A rule that drops it already leaves the servers to the other forward rules:
`TestForwardFirewallJudgesOwnNameServersOfClientThatMayNotUseTunnelsDNS`.
