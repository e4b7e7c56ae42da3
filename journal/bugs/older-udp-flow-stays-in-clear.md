# A UDP flow that was older than the tunnel went on in clear

Superseded by [declared exemptions](../tunnel-exemptions.md).

**Found by.** A model testing the tunnel.

**Symptom.** On a machine that had tracked no connections, a client exchanged datagrams with a server that sent more often. After the tunnel started, all 40 further datagrams left in clear, from the machine and from a LAN device.

**Cause.** Conntrack took the server's first datagram for a new client's, so the real client's were exempt as replies. The rules that swap the directions matched only TCP.

**Fix.** A datagram from a port above 32767 to a lower one is not a reply, on a flow that may be that old. The rules for TCP also apply before an address is covered, and by the same ports to forwarded connections.

**Failed attempt.** Swapping the directions at a covered address's first datagram. At a first start, conntrack begins before the services have arrived, so a busy flow has its entry by then.

**Test.** `TestUDPFlowThatIsOlderThanTunnelSendsNothingInClear`.

**Cost.** A client in a covered subnet that sends from a low port gets no reply from a UDP server on a high port, [if its flow began just after a first start](udp-server-cannot-answer-low-port.md).

**Still open.** Between two high or two low ports, that datagram is the same as a new client's, which must get its reply (`TestKnownIssueOlderUDPFlowToHighPortStaysInClear`).
