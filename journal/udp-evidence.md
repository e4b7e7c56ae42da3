# What a host knows about UDP servers and ports

## Which address

**Problem.** The host connected a UDP socket to a name's first address, as it does for TCP. That connect always succeeds. With an AAAA record and a server on IPv4, none of 10 flows got a reply.
Linux also hides "host unreachable" from a UDP socket without `IP_RECVERR`, so a flow stayed with a dead machine, and with a host that could not reach it, for its whole life.

**Rule.** Only a reply, an ICMP error, a client's repetition or the name's new addresses move a flow.

| Option for silence | Verdict |
|---|---|
| Send to all addresses until one replies | A dual-stack syslog server gets every message twice |
| Move after a timeout | A server that only receives loses its traffic to a filtered second address |
| Probe with TCP, or an empty datagram | The first says nothing about UDP, and the second is not harmless to every server |
| Divert a datagram that the client itself repeats | Chosen. A sender of identical heartbeats loses at most one a minute for each other address, and only if that is filtered |

At first the whole flow moved for the trial's second. On real processes a server that only receives then got 355 of 400 datagrams, where v0.4.1 delivered all, and the flow's port changed.
So the first socket stays open and carries all but the repetition. That alone lost the second of two queries that a client repeats together, so a server that replies also gets what was sent during its trial.
Nothing read the first socket during a trial, and only the client's next datagram ended one. So the reply of a slow server, or a datagram that it pushed between two keepalives, waited for that datagram, or for ever.
That reply now ends the trial: `TestLateReplyEndsTrial` timed out after 20 s before.

When every address is unreachable, the client's next flow would choose the same host. Withdrawing the service needs a health check to bring it back, and UDP has none.
Refusing flows with a backoff would delay a sole server's return by seconds. So the host rejects a caller's flow once, and admits the one that comes back.
The first version took the caller's next flow for that one. With a dead and a live host on real processes, 5 of 20 consecutive flows were still lost, so it must now come at least 250 ms later.

**Cost.** A client with one host loses about 300 ms on each new flow for up to a minute after an ICMP error. A caller that opens several flows a second has up to half of them admitted to the dead target: with one dead host of two, 290 of 1,200 flows at 200 a second were lost, against 591 in v0.4.1. [The client now avoids that host](bugs/udp-flows-admitted-to-dead-target.md).
A server that takes a flow's first datagram, never replies and stops within 5 s could have it repeated to another address, as could one whose trial another address answered. [Both repetitions are gone](bugs/udp-datagram-repeated.md).

## Which port

**Problem.** The [file of ports](bugs/udp-reply-reaches-other-identity.md) could miss leases and still work for the next process: after a failed disk was repaired, or after a power loss. A late reply then reached another identity.

**Rule.** A port either has a record, or is one of the reserved eighth, which no process uses in its first 2 minutes. A record is renewed before the datagram that needs it, and a flow whose renewal fails moves to a reserved port.
Records count only within one boot. Each boot leaves a second eighth unused, which is all that the next boot uses in its first 2 minutes. Two eighths alternate in that role, so the flows that open then need not move.
That takes one sync for each process, needs no wall clock, and covers a power loss as it does a clean reboot.

**Rejected.** Letting recorded leases use reserved ports after 2 minutes: a draining process with a failed disk can outlast that. A sync for each record: it would put a disk's latency in front of every DNS query.
Uptime without the boot ID: any restart just after a boot would then stop UDP. Marking a clean stop: several processes share the file, and the clock that dates the records may be wrong after a reboot.

The first version refused all UDP for 2 minutes after any reboot. On Windows and macOS, whose boot ID and clock belong to the process, it would have done so after every restart. They now use the system's uptime.

**Cost.** One server has 21,000 ports in place of 28,000, and 3,500 while the disk fails or just after a boot. A host that ran for under 2 minutes before a reboot refuses UDP for the 2 minutes after it.

**Two hosts with one unusable file** shared the reserved ports. Those now belong to the one process that holds a lock named after the file's path, from 2 minutes after it took the lock.
The lock is a bound socket, because the disk is what has failed. The second host refuses new flows while its disk fails, also to another server. That cost first ruled the lock out, but a refusal is better than a reply to the wrong caller.
A lock for each lease would hold a descriptor for 2 minutes, and end with its process. Dividing the reserved ports would leave a lone host a fraction of its 3,500.

**Hosts with different files** had no common record, so one could take a port that the other had just left. Now a port belongs to one file at a time, and within that file to one caller.
The first half is a table that all users of the machine share, in `/dev/shm` for each network namespace. It has the records of a host's own file, and covers the reserved ports too. It outlasts each process and needs no disk.

| Option | Verdict |
|---|---|
| One file for the machine, in place of each host's | A container loses it at a restart, and a host that is not root has no durable directory in common with others |
| A bound abstract socket for each block of ports | It has exactly the scope of the ports, but ends with its process. A new holder would have to wait 2 minutes, also after every start |
| An IPv6 flow label with a linger time as the lease | Scoped by the namespace and outlasts its process, but needs Linux with IPv6, and the kernel has 4,096 of them |
| A shared table beside each host's file | Chosen |

It costs a read and a write for each new flow, and for each 10 s of a busy one. Opening it for each claim took 10% of a host with 10,000 flows, so a process reopens it once a second. Any local user can fill it, as one can also bind every port. Clearing it [no longer erases a lease](bugs/local-user-clears-udp-ports.md).
That left containers that share a network namespace and not `/dev/shm`, which [the last section](#hosts-with-no-common-directory) covers; Windows hosts under different unprivileged accounts, which warn; and two hosts with different files across a reboot that takes under 2 minutes.
`TestLateReplyReachesNoCallerOfHostWithAnotherFile` fails without the table.

A review found that the table named a file by its path. Containers usually have different files at one path, so sharing `/dev/shm` did not keep them apart.
Each file now has a random ID. The device and inode of its directory would not do, because a new container can get its predecessor's. A record that a truncation had cut also made its port unusable in the table, and a hard link in the table's place made a host write to another file.

That test once timed out. Its helper sent late datagrams to 600 closed ports, one of which a parallel test's server had taken, and that server took it for a request.
Eight parallel processes with 8 runs each timed out 3 times. With servers that skip such a datagram, none of 160 runs did.

**Tests.** `internal/relay/flow_linux_test.go` and `port_file_test.go`. The power loss is modeled by dropping the file's unsynced content, and the late replies are real datagrams.

## Hosts with no common directory

The ports' scope is the network namespace, and the table's was the mount namespace. A full or cleaned `/dev/shm` had the same effect.

| Option | Verdict |
|---|---|
| Refuse UDP without a usable table | Not built. It stops a lone host in a read-only container, and a private `/dev/shm` looks usable. |
| Keep each port bound until its lease ends | Not built. The machine's ephemeral UDP ports would run out at 230 flows a second, for every program. |
| **A second table in a sealed `memfd`, passed over an abstract socket** | Chosen. It has exactly the ports' scope. Each host keeps the descriptor, and one takes the socket when its holder exits. The file stays, because it outlasts every process. |

A new host can take the socket before an older one does, or time out after 1 s on a paused holder. Each host therefore copies its live records into the table that it receives, and a port that both have leased belongs to neither.
It costs a second read and write for each claim. `TestLateReplyReachesNoCallerOfHostWithAnotherDirectory` fails without it.

When the last host has exited and the file is not there, nothing knows of the leases. The next host cannot tell that from a first start, so only refusing UDP for 2 minutes after every first start would cover it. That is a limit.

On Windows, a file in `%ProgramData%` lets only its creator write, so a second account took the first one's ports. The creator now adds every account to the access list.
That follows the creation and can fail, so a host that an existing table denies refuses UDP flows, unless it has the copy in memory.
Wine maps the list to the file's mode. `TestWindowsExecutable` therefore runs two Wine prefixes under two Linux users. Windows' own inheritance of the list has not been run.
