# Tied destinations, oversized lists, and usage that looked like a denial

## A tie went to the first name

A client that could dial two sites with `192.168.1.0/24` reached the one whose name sorts first, so a label printed in the wrong warehouse.
`address.Table.Lookup` now returns a `TieError`, and `tunnel`, the SOCKS5 proxy, `ping` and `explain` all use that one function.
The address stays routed to the tunnel, because giving it up would send it in clear. A stream that is already open keeps its service. A UDP flow has no
such bond, and is refused from its next datagram on.

Two details that the first sketch missed: a service that lists one address twice (`10.0.0.1` and `10.0.0.1/32`) must not tie with itself, and
`fd00::` cannot be suggested as `fd00--`, so the suggested name uses the expanded form.

### Which ties to warn of

Thousands of sites share a subnet by design, so the warning needs the policies. These options were weighed, and only the last was built:

| Option | Why not |
|---|---|
| Compare pairs of services | 12 million pairs for 5,000 sites, each with a question to the policies. |
| Search each distinct `policy.View` | With 5,000 sites that may also dial 95,000 common services, that is 475 million entries, and it would fill the cache of views. |
| Only services that one policy grants together | Misses the device that has two sites' attributes. |
| Reduce the services first, then group identities | Chosen. |

One pass keeps the services that share an address and have overlapping port ranges of one width. Identities are then grouped by the policies that grant
any of those, with one evaluation for each distinct set of attributes. A policy that selects nobody yet counts through its least attributes, and so does an enrollment key, since
manifests are usually applied before devices enroll. A randomized test compares the search with `Lookup` on every port.

`BenchmarkListTieWarnings`, with no tie to find, on three shared cores:

| Sites | Services | Identities | Time |
|---|---|---|---|
| 1,250 | 25,000 | 75,000 | 50 ms |
| 2,500 | 50,000 | 150,000 | 105 ms |
| 5,000 | 100,000 | 300,000 | 238 ms |

The cost is still a product if very many groups each hold very many such services, so the search ends after 2 million comparisons, and says so.
It does not notice that longer prefixes hide a tied subnet entirely, and then warns needlessly.

That time must not delay a write's acknowledgment, which has a bound of 1 s. So only a dry run searches, and `apply` follows its write with an empty one.
`cluster status` reads a cache.

### The cache was not enough

Every write outdated it, and each caller searched under its mutex. `block` reads the status too. On real processes, with 100,000 services that share
20 addresses among 5,000 sites, on three cores (one run each):

| | Search for each caller | Limited search |
|---|---|---|
| 30 `apply` commands in sequence: median, and the controller's CPU time | 602 ms, 17.6 s | 33 ms, 1.3 s |
| Status beside 15 writes a second and 8 pollers: median, maximum | 771 ms, 1,694 ms | 28 ms, 147 ms |
| `block` beside them | 955 ms | 61 ms |

The `cluster status` command also omitted the controllers that answered late. Writes through the API were not delayed in either version.

One search now runs at a time, for a tenth of the time after a burst of 1 s. A status waits 100 ms for it, and otherwise says so, upon which the command asks with a dry run.
That waits 2 s, and takes only a current result. At the rate limit a status takes a result of the last minute instead, or the console would always show the notice.
Taking one at any time was a wrong guess: a lone `cluster status` then omitted a tie that was 25 s old. So a lone command is exact, and in a stream of them most say that they were not checked.
An incremental search was not built: an edit of one policy can still change every group of identities.

## A list that no router can relay

The reply to a lookup is limited to 4 MiB. 60,001 services with one name and one port fit, and 80,001 took 4,480,023 bytes. The watch treated the refusal as transient,
repeated it in the foreground for ever, and told nobody. The proxy then waited 5 s for a first list at every connect, and dialed the address as a service's name,
which was denied.

The controller now names the cause. The client logs it once, and asks again only after an announced change. The proxy hears of it through a callback.
Asking at each connect was the alternative, and would have spent the identity's budget of lookups. With 80,001 services, a request by name takes 8 to 11 ms,
and one by address fails in 1 to 4 ms with the cause. Paging the list remains the real fix.

## Bad usage

A controller denies an unknown service as it denies a forbidden one, so that names cannot be probed. Answering `INVALID_ARGUMENT` there for `NAME:PORT` was rejected:
a colon is legal in a name, and a controller that is behind would give a final answer about a new service. So `ping`, `proxy` and `host` recognize the mistake themselves.
A forwarding host did answer a dial with no destination with `PERMISSION_DENIED`, and now answers `INVALID_ARGUMENT`.

The first version took every denied name with a port for a mistake. A proxy of several services then exited because one of them, `db:5432`, was not granted yet.
It now needs evidence: the identity may dial the part before the port. And `ping` dials such a name if the list is unavailable.
