# Programs hung after the tunnel crashed

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** The tunnel was killed during a download, and restarted a second later. The program was still blocked in `read` after 90 s.

**Cause.** The dead process held the other end of the connection, and a client that only reads sends nothing that the new process could reset.

**Fix.** At its start the tunnel lists the TCP connections to its addresses in conntrack, and sends each a segment outside its window. The client's reply has the sequence number, and the stack resets it.

**Rejected.** `SOCK_DESTROY`: it does not reach the devices behind a gateway.

**Test.** `TestRestartResetsConnectionsOfCrashedTunnel`, for local, bound and forwarded clients over IPv4 and IPv6.

**Cost.** One listing of conntrack at the start. The reset comes with the restart, not with the crash.

**Still open.** Until then no process has the device, which alone reaches both local programs and a gateway's clients. The guard process could create it again, but would then race the restart for its name; that was not built (`TestKnownIssueCrashedTunnelResetsNothingBeforeRestart`).
