# The tunnel: routes, names and the packet path

The routes and `resolv.conf` have since changed: see [the tunnel fails closed](tunnel-fail-closed.md).

A warehouse's programs and devices cannot be repointed to localhost. They need their usual names and addresses, and UDP.

## Routes that cannot outlive the process

Two requirements pull against each other: the tunnel must never intercept its own router connections, and a crash must leave nothing behind.

| Option | Why not |
|---|---|
| A routing table, `ip rule` and a socket mark, as WireGuard and Tailscale use | The rule survives SIGKILL. |
| A host route to each router through the old gateway | It belongs to the other interface, so it survives too, and goes stale when a laptop moves. |
| `SO_BINDTODEVICE` on the tunnel's own sockets | Strict reverse-path filtering drops the replies, and the CLI on the same machine is still intercepted. |
| **Cut the addresses out of the routes** (kept) | Costs up to 32 routes for each hole. Every route is on the device and vanishes with it. |

The first plan was to ask the SDK for its routers' addresses. That misses names that resolve later, an HTTP proxy, and the moment between learning an
address and dialing it. The dialer now reports each name before it is resolved and each address before the SYN, and the routes change before it goes on.

Cutting has a trap, found on paper: the pieces of `10.0.0.0/8` around a router on the machine's own `/24` are more specific than that `/24`, and would capture the LAN.
So attached subnets are cut out too. That also answers what a device at one of 200 sites with the same private range should get: its own LAN.

The price of using the main table only is that a route takes every port of an address. Ports that no service covers are refused, not passed on.

## resolv.conf

systemd-resolved forgets a link's settings with the link. A file does not. A bind mount needs `CAP_SYS_ADMIN`, and a link into `/proc/PID` dangles after a crash, which is worse.
Kept: every change is marked in the file itself, and a shell that waits on a pipe removes it. The original servers stay behind ours, so a power loss costs timeouts, not names.
With `options rotate` or musl they are commented out, because those would ask them first. The file is overwritten in place, since in a container it is a mount point.

A first version had two tunnels each put itself first once a second and forward to the other. Now a tunnel forwards only to the lines after its own.

## An address must not come to mean another name

Old devices resolve once and keep the answer. With addresses handed out in order, a restart would send a job to another printer. A hash of the name nearly fixes that:
100 names in 131,072 addresses still collide with a probability of 4%, and then the order of queries decides. So assignments are also saved. The hash remains for a lost file.

`100.64.0.0/10` is larger, but Tailscale and carrier NATs use it.

## Overlapping services

Refusing overlaps at `apply` would forbid the 200 sites. The winner is therefore chosen for each client, among the services that it may dial.
The syntax of addresses and targets is checked when a write is proposed, not when the log is applied: version 0.2.0 stored targets such as `db :80`,
which must still load, and IDNA tables differ between Go releases.

## The packet path

The stack alone, with a loopback socket in place of the overlay, `GOMAXPROCS=4`, on a shared 32-core machine with a load average of 45 to 55.
These are single runs of 2 s, old and new back to back, so only the large differences mean anything.

| Change | Work | Before | After |
|---|---|---|---|
| Write with `writev` on the descriptor instead of `tun.Device.Write` | 10,000 flows of 64-byte requests | 16,800/s, 33,945 kernel retransmissions | 33,200/s, none |
| The same call passes a segment size, so the kernel segments | One download to a device behind a gateway | 648 Mbit/s | 3,031 Mbit/s |
| Read whole segments instead of letting `tun.Device.Read` split them | One upload from behind a gateway | 1,421 Mbit/s | 2,600 Mbit/s |
| Windows shrink from 256 to 32 KiB as connections grow in number | 3,000 downloads | 1,225 MiB, 10.7 Gbit/s | 532 MiB, 6.2 Gbit/s |
| The same, with the overlay | 10,000 uploads | 2,659 MiB | 1,715 MiB |

The retransmissions first looked like a timeout that was too short, and raising the minimum was the obvious fix. The profile showed the cause: thousands of goroutines
queued on the library's one write lock, each holding 64 KiB, while the only reader waited for a processor. The timeout was not changed.

Smaller windows cost the bare stack 40% at 3,000 flows. What remains is still more than the overlay carries.

An MTU of 65,000 makes a local stream one packet for each 64 KB. UDP skips the stack's sockets: it takes reassembled datagrams from the default handler and builds replies by hand.
The first test with an empty datagram crashed the process, because the stack returns a nil view for it.
RACK is off by reasoning, not by measurement: on a path of microseconds, any scheduling delay looks like a loss.

## A test that was wrong

The test with real programs once hung for 60 s in `iperf3 -u --reverse`, after a transit router was paused 37 ms into the run. A one-way flow that never fails over was
the first suspect, and six more runs passed. The cause was iperf3's own setup, which is one datagram with no retry. With that datagram dropped on plain loopback, it hangs the same way.
The test now keeps one stream running through all three faults, and requires data after each.

## Fewer processors: built, measured, removed

The worst gap to Nebula is a new connection. Its profile is flat: system calls, and thread wakeups at each goroutine handoff. `GOGC=800` changed nothing.
`GOMAXPROCS=1` cut a closed-loop connect from 2.3–2.6 ms to 1.5–1.8 ms, though that run also limited the load generator. Commit 7abc478 therefore started with one processor and doubled above 80% use.

| Three alternating runs | Go's default | Scaled |
|---|---|---|
| Tunnel's CPU ticks in a 2 s connect loop, 32 cores | 127, 153, 150 | 102, 99, 102 |
| `proxy`, one download on 4 shared cores, Mbit/s | 2,111, 1,460, 2,168 | 1,950, 985, 1,528 |
| `proxy`, median connect at 500 a second, same cores | 3.16 ms | 3.39 ms |

It saved a third of the CPU time and no latency, and lost throughput in every run. The likely cause is that a process on busy cores never reaches 80%, so it stays at one processor. It was removed.

## Many bulk streams of one identity

10,000 downloads at once got 0.1 to 0.2 Gbit/s in total, through `proxy` as well as `tunnel`, against 2.1 Gbit/s for 1,000. The bare stack carries 6 Gbit/s with 3,000,
so the loss was in the overlay's streams. After their congestion control changed, one run gave 0.9 Gbit/s, and every stream was served.
