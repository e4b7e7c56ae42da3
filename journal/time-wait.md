# Sustained connects to a server on another machine

**Problem.** A client that closes first makes its host close first, which leaves the host's port in TIME_WAIT for 60 s. Linux reuses such ports only on loopback.
So 28,232 ports allowed 470 connects a second, and at 1,000 a second no connect succeeded for half of each minute.

| Option | Verdict |
|---|---|
| `net.ipv4.tcp_tw_reuse=1` | Needs root, and changes every program of the machine |
| A reset in place of the FIN, or `TCP_LINGER2` of -1 | The server reads an error in place of EOF, or loses data |
| Hold the FIN until the server closes | Most servers close only after they have read EOF |
| More source addresses | A host has one |
| Bind the port in TIME_WAIT, and connect | Chosen |

**Rule.** Linux lets a socket that was bound to its port replace a connection in TIME_WAIT, whatever the sysctl says, if that connection had TCP timestamps.
The new connection starts beyond the old one's sequence numbers, and the timestamps reject old segments. The kernel makes that decision: without timestamps the connect fails before it sends anything, and the host takes a free port.
Both sockets need `SO_REUSEADDR`. The host already counted these ports for each caller, so it now also keeps their numbers.

It reuses a port only from an age of 1 s, as the sysctl would, and only once a target has 4,096 of them. Up to 68 connects a second nothing changes.
The threshold is low because other services and programs may connect to the same server.

**Cost.** One more system call for each connect, and two when it reuses a port. A firewall that drops a SYN for addresses that it has just seen closed delays such a connect; before, that load failed outright.
A server without timestamps, and a host outside Linux, keep the old limit.

**Result.** 1,000 connects a second for 47 s had no failure, and left 4,144 sockets in TIME_WAIT. At 2,000 a second a connect cost the host 335 µs, against 320 on loopback, in one run each.

**Review: bound ports leave the machine's pool.** The first version reused the oldest port, so in time it had bound all 4,096 of a target.
The source of older kernels (`__inet_hash_connect`) skips a port that was bound, for every program and destination, until its last socket has left TIME_WAIT.
Seven targets with 70 connects a second each could so take all 28,232 ports. Linux 7.3 does not skip them: eight busy targets caused no failure there, and no older kernel was available.
The host now prefers a port that it has bound before, so it binds about as many as it connects in a second (`TestReuseBindsOnlyThePortsOfOneSecond`, 4,096 before).
The cost is that a firewall sees a reused port again after as little as 1 s, as with the sysctl. Binding only one class of port numbers would bound the total, but needs the system's range and its reserved ports.
