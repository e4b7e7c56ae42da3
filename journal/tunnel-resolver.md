# A resolver process serves DNS when the tunnel does not

The last section revises two of the costs below.

## The problem

While the tunnel was stopped, only nftables told covered names from others, by the bytes of a question. Six known issues followed from that or from a guess:

| Issue | What was missing |
|---|---|
| An alias of a covered name got the public address | The reply |
| A short name resolved in a new search domain | A process that reads `resolv.conf` |
| A crashed gateway reset no connection | A process with the device |
| With only `FallbackDNS`, a pause stopped every lookup, and nothing was validated | A second server, and the link's DNSSEC mode |
| Uncovered names below a covered one were not validated | A validator |
| `wms` reached the service of `*.SEARCH-DOMAIN` | Nothing: the query has two meanings |

The new test of search domains found a seventh, also in v0.4.1. After any failure glibc tries the search domains, so with a wildcard record there, a stopped tunnel's `wms.corp.example` resolved as `wms.corp.example.office.example`.

## The rule

No query passes uninspected. Three chains of type `nat` match the same packets in this order, and the first that translates a query ends its way:
the tunnel's under a lease of 4 s, the resolver process's, and one that refuses. The kernel deletes the first two with their process, so a takeover needs no detection and has no gap.

## Options

Only the kept ones were built. The others were rejected on paper.

| Question | Option | Result |
|---|---|---|
| Who answers while the tunnel runs | The resolver process, always | Its crash would stop DNS, and it would need the table of names, which has one allocator. |
| | **The tunnel, with the resolver as a standby** | Either can die. The standby needs only the covered names. |
| How a query finds its server | A socket for each listed server, as before | Unlisted servers would still need the name filter. |
| | **One socket, and the original destination from conntrack** | One more netlink call for each query. The client's source address selects the link. |
| Other machines' queries | A local socket | A Docker host whose firewall drops input would lose its containers' DNS. It is used only while the tunnel starts or is paused. |
| | **Port 54 of the device** | As before, a forward firewall must permit the device. |
| Keeping the device | A persistent TUN device | It would outlive both processes, and swallow packets. |
| | **Passing its descriptor** | Packets wait in its queue during a takeover. The resolver deletes the device's routes, so a stopped tunnel's addresses stay unreachable. |
| Refusing | `reject` in the table | A saved ruleset would leave a machine without DNS after the tunnel was uninstalled. |
| | **A mark, and a routing rule** | Harmless without the rule. No rule precedes the local table, so a server on the machine still answers from its own data. |
| A stopped tunnel's answer | An address that refuses | It ends the search, but a client would not try a standby gateway's name server, and would keep the address. |
| | **`SERVFAIL`, also in each search domain** | |
| Two meanings | `NXDOMAIN` | [Tried before](bugs/short-name-reaches-other-service.md): the search goes on. |
| | **An address that refuses** | Decided for the whole name. Deciding by port would send `wms:22` to the other service. |
| DNSSEC | A validator of our own | It would need the machine's trust anchors and modes. |
| | **`ResolveRecord` on the server's link** | No index selects the global servers. In place of fallback servers, the device's link keeps the global mode, with negative trust anchors for its domains. |

LLMNR and multicast DNS have no server to forward to, so the part of the name filter for single labels and `.local` stays.

## What went wrong

- The standby did not know the link's routing domains, so it took every name for one that needs validation. Only the real systemd-resolved showed that: during a pause, every name failed with "no-signature".
- The resolver stopped reading the device before it had moved new queries to its sockets. One restart lost 4 queries under load, and none in the run after the fix.
- The name filter also saw packets that another ruleset had given `notrack`, and a `nat` chain does not. The test got the public address. An earlier chain now sets zone 0, after which `notrack` does nothing.
- A forwarded query to a name server behind the tunnel was redirected too. `fib` looks a route up without ports, and such a packet skips the tunnel's table, so the rule now sets the outbound mark for that lookup.
- A resolver that runs until `--remove` keeps a network namespace alive: 50 test runs left 50 processes. It now exits once nothing else uses the namespace. The first version of that check gave up at one unreadable process.
- The old guard ignored SIGTERM. A process that stays cannot, or a shutdown would wait for its timeout. The supervising shell ends at SIGTERM, and restarts only a resolver that was signaled alone.

## Measured

Under systemd 252 in qemu, with systemd-resolved and the shipped units, a loop looked up a new uncovered name each time. One run:

| Step | Uncovered names resolved | Failed |
|---|---|---|
| Upgrade from v0.4.1 | 108 | 0 |
| Tunnel killed; restarted | 64; 72 | 0 |
| Resolver killed; restarted | 36; 64 | 0 |
| Program replaced, tunnel restarted, resolver followed | 101 | 0 |
| Both units restarted at once | 45 | 0 |
| Tunnel stopped; resolver killed meanwhile | 36; 40 | 0 |
| Both stopped | 0 | The lookup waited |

The covered name never got its public address. systemd-resolved repeats queries, which hides short gaps. `TestUncoveredNamesResolveThroughFaultsOfEitherProcess` does not:
of 3,801 queries on 7 routes it lost 7 at the crash, and one at each of the last two orderly takeovers. I did not trace those two. A reused port that inherits a conntrack entry for a closed socket is the likely cause.

With 60 wildcards, three alternating runs on a busy machine, medians of 1,500 queries to a Python server:

| | v0.4.1 | Now |
|---|---|---|
| Query to `198.18.0.2` | 540, 486, 614 µs | 542, 545, 597 µs |
| To a listed server | 729, 545, 594 µs | 581, 813, 724 µs |
| To an unlisted server | 416, 342, 378 µs | 585, 622, 690 µs |
| Start | 0.71, 0.82, 0.74 s | 0.57, 0.49, 0.64 s |
| Objects in the ruleset | 8,436 | 216 |

## Cost

- A second process of about 31 MB, and a second unit. With both ended, the machine has no DNS until a start or `--remove`. A unit of v0.4.1, or a container, ends both together.
- Every query to port 53 passes through the tunnel, so its server sees the gateway's address, and another protocol on TCP port 53 breaks.
- A forward firewall that does not permit the device now stops forwarded queries to every server, not only to listed ones. Local sockets would only move that problem to the input firewall.
- A name with two meanings reaches neither service.
- A local user who takes the abstract socket address first keeps the resolver from starting. The tunnel gives it nothing, and logs a warning.

## What independent tests found

Each of these showed on real processes, and has a test in `test/e2e`.

| Find | Cause | Fix |
|---|---|---|
| A firewall that overwrites marks in `mangle` stopped every uncovered name on 8 of 8 routes. v0.4.1 lost 2 of them. | All `nat` chains run in one hook at priority -100, whatever their own priority. So the tunnel's query had lost its mark, and was redirected to the tunnel. | Its sockets also set a traffic class. |
| A firewall with a conntrack zone stopped DNS on 6 of 8 routes, and v0.4.1 on none. | A query was put in zone 0, and its reply was not. | The replies get zone 0 too. |
| `--remove` during a restart of the resolver process reported success, and covered names still failed. | The new process read the routes before they were deleted, and restored the rest. | `--remove` holds the process's socket address while it works. |
| A crash just after `intercepting` gave a covered name its public address, in 1 of 18 runs on a loaded machine. | The tunnel waited only for the acknowledgment of its first state, which has no services at a first start. | It waits for that of every state, unless the previous one is still unacknowledged. |
| SSH on port 53 got DNS errors. | | A connection is relayed unchanged if the header's record counts cannot fit in its length, or the server sends first. A question count of 1 was rejected as the test: a TLS hello of 512 bytes has it. |
| Removing the package without systemd left the tunnel in place. | | The script always runs `--remove`. |

With `rp_filter=1`, a second tunnel lost a router that only the first covers. Its own connections now get a routing rule for the routes of any tunnel.

### A forward firewall that denies the device

The docs tell operators to restrict a gateway's clients with its firewall, and such a client lost every name server.

| Option | Result |
|---|---|
| Pass its queries uninspected, or through the old name filter | Rejected on paper: a wrong rule would give public addresses to clients that should use the tunnel. |
| Send them to a local socket at once | Rejected on paper: a client that may forward nothing would get a relay to any name server. |
| Inspect queries after the firewall, with NFQUEUE or `dup` | Not built. It would lose no query and keep every forward rule, but replaces the path of all forwarded queries. It is the better design. |
| **Learn the firewall's verdict** | Four dynamic sets. After a dropped query the next keeps its destination, and is dropped behind the firewall. If it got that far, the pair of client and server uses a socket. In the test each server answered the third query, and then 100 of 100. |

A client that may use the device then still reached name servers that the forward rules deny it, which [a later change](queries-behind-the-firewall.md) ended. A client that may use neither the device nor the machine's ports still gets no answer.
