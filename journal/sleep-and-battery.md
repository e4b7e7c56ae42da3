# Streams that outlast sleep, and devices that stay quiet

## The problems

A network engineer's trial found that an idle connection survived 15 s of sleep and was reset after 35 s, where plain TCP survived 180 s.
An idle `tunnel` exchanged 54 packets a minute, and 234 with `host` beside it.

## Who watches a suspended stream?

Keeping the stream is one longer deadline. The hard part is revocation: the ingress has forgotten the circuit, and the egress forgets an access after 60 s without a frame.

| Option | Why not, or why |
|---|---|
| Keep the circuit at the ingress | State at routers and controllers for every sleeping device, and the ingress may be the node that failed. |
| Go on auditing through the old association | Needs a path to an ingress that may be gone. The access names that ingress, so its deletion, or the loss of one `use_router` policy, would hide a later denial. Its entry is shared with the client's live circuits, and holds one incarnation. |
| Check only at the resumption | No data passes, but the server would keep a revoked person's session, with its locks and its running commands, for an hour. |
| **An audit for the egress alone, with ingress 0** | `policy.Check` already treats a zero field as no part of the question. The egress changed by six lines, and there is no new message. |

All eight kinds of definite revocation end the stream within 2 s, also after the ingress has died or both egresses have restarted.
The first version missed one case: a host whose *own* permission was withdrawn while it slept has no router to ask. A denied bind now takes the extension away.

Memory: a send buffer is already bounded by its window, so a server that writes to a sleeping client just blocks. But a thousand sleeping downloads would hold the whole budget for an hour, and leave live streams 1 KiB each.
Refusing new suspensions at a limit would let a crashing client's dead streams displace its live ones, and charging each stream what it *could* buffer (48 KiB) allows only 2,700.
So a sweep charges what they hold, and cuts the largest back to the default timeout. No stream ends sooner than it did before.

The host of an addressable service is a device too, and sleeps. Its client treats "offline for 15 s" as a lost circuit, unless the host has exited or has come back with another listener.
Nothing announces such a host's return, so the client asks: every second while it has data, and with the usual backoff otherwise.

## Noticing a wake

After a suspend the monotonic clock has not moved, so no timer is due, and after a change of address no socket reports anything. A device with one or two routers then waited for the 8 s that suit a paused router.

| Option | Cost |
|---|---|
| Poll the boot clock twice a second | Two wake-ups a second, for ever. Kept for systems other than Linux. |
| `TFD_TIMER_CANCEL_ON_SET` | No wake-up, but it misses SIGSTOP and a frozen cgroup, and a test would have to step the machine's clock. |
| Every driver's timer on the boot clock | A descriptor for each client, and every timeout would fire at the wake. |
| **One timerfd on `CLOCK_BOOTTIME` for the process, every 4 s** | It expires at the end of any longer suspend, and does not end one. |

Closing every connection at each wake would be one rule, but it ends an intact circuit that could not resume in an outage. So a connection that the router still holds gets one ping.
Sleeps under 8 s are ignored, or a process that is short of CPU would answer lateness with handshakes.

| Simulated, 52 ms to the router: from the wake to the host's data | |
|---|---|
| 12 s, new address | 560 ms |
| 35 s | 255 ms |
| 25 minutes, token expired | 310 ms |
| No sleep, but no network for 35 s or 25 minutes | 0.8 to 6 s: nothing reports the network's return, so the backoff of SYNs counts |

With real processes, SIGSTOP for 40 s, a new address, an expired token and three of five controllers killed, three ssh sessions had answered after 88 to 463 ms in nine runs on an overloaded machine.
Two other things were needed: idle streams used to resume in the background class, and a stream counted its own pause as its peer's silence.

## Fewer packets

One ping is three packets, and a device has two connections. So 12 a minute, with the logins, leaves one ping in about 45 s. 55 s fits under the 60 s of common proxies and load balancers.

- **Pings without an answer** are two packets, so they would allow 35 s. But then only TCP's own timeout finds a dead router, and an addressable host would be unreachable for minutes.
- **Dropping the standby** halves the count, and gives up the failover without a controller.
- **The egress's probe** every 2 s was half of a host's packets. Nobody chooses among addressable hosts, so an idle one gets none.
- **Aligning the two connections' pings** changes no count, and halves the wake-ups of the radio.
- A login used to need a beacon of at most 13 s, and so an extra ping. Controllers accept two minutes, and the device now uses 58 s.

- **Edits of other identities** woke every `tunnel`, which watches its list of services: 366 packets a minute beside one edit a second, in simulation. An idle one now hears only of services, policies and its own identity, and stays under 12.

| IP packets a minute, over 9 minutes, on a shared machine | Before | After |
|---|---|---|
| `tunnel` with one router | 21.0 | 4.7, 5.7, 5.7, 5.8 |
| `tunnel` with a standby | 39.3 | 11.4 on an overloaded machine; 8.3 over 65 s; 8.0 simulated |
| `tunnel --serve` with an addressable service, two routers | | 10.4, 10.7, 10.8; 12.1, 13.0 and 17.8 on an overloaded machine, whose routers reported stalls |

The cost is that a failure stays unnoticed for longer ([a later change](#an-independent-test) removed that for frequent dialers). The ping that announces the shorter keepalive at the next dial therefore starts the failure detector, on the standby too:

| Simulated time to the first reply, after a silent failure | Device with a stream, right after it | Idle device, right after it | Idle, 20 s later |
|---|---|---|---|
| Ingress, LAN | 235 ms | 235 ms | 155 ms |
| Ingress, 42 ms away | 490 ms | 485 ms | 360 ms |
| Ingress and standby, LAN | 300 ms | 300 ms | 120 ms |
| Both, 42 ms away | 735 ms | 735 ms | 610 ms |

So no dial is slower than the slowest before, but more dials meet a dead router: those of 63 s in place of 18 s. Exclusive early data waits for one answer from an ingress that has been silent for 10 s, so unknown outcomes do not grow.
With 100 simulated devices that each dial every 20 s on average, three seeds, the minute after the silent loss of their ingress and of quorum:

| | p90 | p99 | Slowest |
|---|---|---|---|
| Pings every 10 s | 135 ms | 360 ms | 360 ms |
| Idle keepalive | 235 to 260 ms | 300 to 360 ms | 360 ms |
| Pings every 10 s, standby lost too | 215 to 300 ms | 585 to 590 ms | 590 ms |
| Idle keepalive, standby lost too | 365 to 485 ms | 585 ms | 590 ms |

A NAT with a shorter timeout would make a host unreachable half of the time, where the old pings kept it open. The device halves its interval after two idle connections in a row have failed while their router was reachable.
One failure was not enough evidence: each change of address looks the same.

## Two tests that depended on their seeds

- `TestRoutersThatStallTogetherMoveNoClient` failed in 4 to 12 of 150 seeds. The device tested the standby with one ping, ignored how late the answer was, and trusted the standby's own verdict, for which an idle router has too few timers.
  Three pings at 0 to 100 ms left 2 of 400: one because a router that said that it was late had its delay excused, and one device that left after the stalls had ended, during its own hold time.
  With those fixed, 1 of 340 devices still moved, because a gap of about 0 or 100 ms meets the same phase of a CPU quota. Gaps of 25 to 75 ms left none. A move takes about as long as before, because its random delay is shorter.
- `TestSiteWithoutControllerServesNewClient` failed in 18 of 80. A router indexed its own listeners at the first heartbeat after it had lost its controllers, and refused a dial before that. It now builds the index when it needs it: 0 of 80.

## An independent test

A language model that did not write this work tested it.

- **A stream resumed with a lost attribute** if its addressable host had been absent for over 20 minutes, because controllers sign the statement of a loss only for that long. Before, no stream outlasted such an absence.
  Signing for 80 minutes would still miss two ends that are suspended together, whose timeouts stand still. So a listener that has had no router for 15 minutes, on the boot clock, resets the streams that have presented an attribute.
  Others, and all streams of a host that only lacks controllers, are not affected.
- **A block did not reach a suspended stream through egresses of v0.4.1,** with real processes. Such an egress takes itself for the ingress, and if the client may not use it, that denial hides the block.
  A host whose routers are all that old now gives no extension.
- **The p90 of 235 ms** was the probe's timeout of 100 ms, paid by each device whose first dial after the failure came before its next ping. A shorter timeout would move devices off routers that are only busy, and a distant device has no standby to tell it.
  But those devices dialed every 20 s, and each dial costs two pings, so idleness saved them almost nothing. A device whose bursts of streams start less than 55 s apart now keeps the short keepalive for 110 s.
  On three seeds, p90 is 135, 155 and 135 ms, and 195, 365 and 195 ms with the standby lost too. p99 and the idle rates are unchanged. One dial in 50 s costs five pings in place of two. A device that dials more rarely still pays the 100 ms.
- **The ssh test had failed once** with a broken session and a tunnel that logged no exit. If the shell that started the test in the background exits during the pause, the process group is orphaned, and the kernel sends it SIGHUP.
  Doing that on purpose gave the same symptoms. The namespaces now have their own session, and the test passes under that treatment.
- **A print job had once taken over 30 s** while 44 simulator processes ran on the test's three cores. Each has its own session, and so its own share under the kernel's autogroup scheduling, while the test's 13 processes share one: 0.07 cores.
  Beside 44 such busy loops, jobs took 12 and 29 s and arrived whole, and 43 ms after the loops had ended.

Real processes lost or repeated no byte of three streams over six pauses of 5 to 30 s, each with a router's restart. A client of v0.4.1 resumed after 50 s. A host of v0.4.1, and one that had restarted, reset their streams.
