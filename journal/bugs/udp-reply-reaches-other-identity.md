Superseded in part by [udp evidence](../udp-evidence.md).

# One identity received another's late UDP replies

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** One identity's tunnel stopped with 400 requests outstanding, and another identity opened 400 flows. It received 12 to 14 of the 800 replies to the first.

**Cause.** The host freed a flow's local port when the flow ended, and the kernel gave it to the next socket.

**Fix.** `portLeases` keeps each pair of a local port and a server for its identity until 2 minutes after the last datagram, however the flow ends. A socket that gets a leased port is closed unread. An identity with two thirds of the free ports reuses its own, so short flows cannot lease every port. Terminators share the code.

**Rejected.** Keeping the socket open for 2 minutes: it would hold a file descriptor for each ended flow.

**Test.** `TestPortOfEndedFlowGoesToNoOtherCaller` fails without the fix. `TestCallerAtItsShareReusesOwnPorts` and `TestPortLeaseExpiresAfterLastDatagram` cover the bounds.

**Cost.** One more mutex and clock reading for each datagram (not measured). One identity holds at most 18,667 flows to one server, where it could hold 28,000.

## After a restart

The leases were in memory, so a host that restarted within a server's reply time still reused ports.

**Fix.** `host` and a router also write each lease to a file with one record for each port and group of servers: before a flow's first datagram, and every 10 s while it carries any.
A process takes no port that another has recorded for another identity. That also covers a kill, and a replacement that starts before the old process stops.

**Rejected.** Refusing UDP for 2 minutes after a start. A list of the used ports without their callers: after a busy host's restart it would leave no port for anybody.
A file in shared memory: a container loses it at a restart.

**Test.** `TestPortOfEarlierProcessGoesToNoOtherCaller`, `TestPortRecordFollowsLastDatagram`, `TestPortFileRestrictsOnlyOtherCallersOfOtherProcesses`.

**Cost.** A read and a write without a sync for each new flow (not measured). A stalled disk delays a new flow by 1 s. Nothing is protected
if the machine loses power or its clock steps by minutes during the restart, or between processes with different identity files.

## Without a usable file

A process that could not open, read or write the file went on without it, and so reused the ports of its predecessor. A review of the documented limits found that.

**Fix.** Such a process cannot know which ports are free until 2 minutes after its start, and refuses new UDP flows until then. The refusal is `REJECTED`, so the dial tries the service's other hosts.

**Rejected.** A second file in the temporary directory: a container loses it at a restart, and cannot tell. Ports chosen by a hash of the identity: 300,000 identities collide in 28,000 ports.

**Test.** `TestUnwritablePortFileGivesNoPortAfterRestart`, `TestUnusablePortFileRefusesPortsOnlyUntilEarlierLeasesEnd`. The second replaces a test that required such flows to pass.

**Cost.** A host whose identity file is in a read-only directory, or whose disk is full, serves no UDP for 2 minutes after each start. In that time a stalled disk delays a new flow by 10 s, and then refuses it.

**Still open.** The file may miss leases and yet work for the next process, after a power loss or a repair of the disk. To cover the repair, a host would have to refuse UDP for as long as its disk fails.
`TestKnownIssuePortFileThatMissedLeasesLetsOtherCallerReusePort` shows it.
