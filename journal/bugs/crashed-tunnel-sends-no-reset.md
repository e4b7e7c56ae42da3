# Programs hung after the tunnel crashed

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** The tunnel was killed during a download, and restarted a second later. The program was still blocked in `read` after 90 s.

**Cause.** The dead process held the other end of the connection, and a client that only reads sends nothing that the new process could reset.

**Fix.** At its start the tunnel lists the TCP connections to its addresses in conntrack, and sends each a segment outside its window. The client's reply has the sequence number, and the stack resets it.

**Rejected.** `SOCK_DESTROY`: it does not reach the devices behind a gateway.

**Test.** `TestRestartResetsConnectionsOfCrashedTunnel`, for local, bound and forwarded clients over IPv4 and IPv6.

**Cost.** One listing of conntrack at the start.

**Second fix.** A tunnel that was not restarted still left its programs blocked. The guard process now destroys the sockets whose source was the device's address, once the device has gone (`TestCrashEndsLocalConnectionsBeforeRestart`).
They get `ECONNABORTED`. It needs `CONFIG_INET_DIAG_DESTROY`. The first test now runs without a guard, so that it still shows the restart's resets.

**Rejected.** Choosing the sockets by conntrack or by destination: that includes an operator's SSH session from a covered subnet. A guard that keeps or creates the device: the restart would find its name or its range taken.

**Still open.** A gateway's devices (`TestKnownIssueCrashedGatewayResetsNothingBeforeRestart`), a socket that is bound to another address, and a run with `--dns-listen`, which has no guard, wait for the restart.
