# What a status tells each router

## Problem

In the [second full-scale run](data-center-simulation.md#full-scale) of the data center's fire, logins at the two surviving controllers waited for up to 10 s, at 30 to 37 s, 41 to 53 s
and 60 to 76 s. A takeover took 8.7 s, and RSS reached 2.8 GiB. There was no profile. The guess was 13,000 requests for routes a second, and the link reports of 4,000 routers.

**The guess was wrong.** `BenchmarkDataCenterFire` runs one gateway's steps on a simulated clock, with 4,000 routers, 4,000 services of three listeners each, and 325 tickets at each ingress.
All 266,000 route entries cost 0.6 s of one processor, and the link reports 0.3 s. But each status listed every service whose listeners had changed, for every router, in the urgent class
that also carries the replies to logins. Each step of a hosting router's death announced its services again. The volume grows with routers times services, so scale 0.1 had a hundredth of it.

## Options

| Option | Verdict |
|---|---|
| Announce a lost router, not its listeners | Not built. It covers the fire, but at the return every listener has a new binding. |
| Send announcements in the background class | Not built. The bytes, the memory and each router's decoding would stay. |
| Tell a router of the services that this controller has issued to it | Not built. After the fire most tickets are from a dead controller. |
| **An ingress subscribes at every controller to the services that it caches** | Chosen. A new subscription gets the changes of the last 10 s, so none is lost between a ticket and its subscription. A v0.3.0 router is told everything. |
| **Announce a service only if its description differs from the last one** | Chosen. Every ticket is built from a description, so a change that is undone between two collections is still announced if a ticket saw it. |

## Results

One controller, in the 20 s after the fire and after the return. One run for each row on a busy machine, so the times are rough and the bytes exact. Times exclude TLS, the kernel and the collector.

| | Statuses, MB | Statuses, ms | Link reports, ms | Connects and disconnects, ms | 266,000 route entries, ms |
|---|---|---|---|---|---|
| Before | 4,829; 3,156 | 3,602; 2,430 | 330; 544 | 42; 41 | 607; 735 |
| Subscriptions (7f865f9) | 463; 240 | 1,023; 619 | 223; 456 | 33; 41 | 520; 724 |
| No repeated announcement, and shortest paths on first use (793a371) | 263; 155 | 750; 497 | 111; 299 | 94; 237 | 747; 964 |

793a371 also made routing 360 lines shorter. The price is that a route entry takes about 3 µs instead of 2.3, and that a connect scans the router's possible peers.
A ticket with three listeners takes 30 µs before and after, so tickets are now the largest cost of a return: 3.7 s for 118,000.

Not done: a status still lists up to 1,024 lost links for every router, although an access router's links concern only itself.

## Faults found on the way

| Fault | Change |
|---|---|
| A router ignored the denials of an index that it had first heard without them, from a controller with no history or after an overflow | A denial that the router lacks always counts |
| A restarted router forgot its denials | It saves the last 4,096 denied subjects. Refused accesses are [now saved too](control-plane-size.md#faults). |
| A prefetch that a lagging controller answered without the service was never repeated | The cache's sweep asks again |
| A controller's first ready statuses had no beacon, for up to 500 ms | It signs one at once |
| `TestLargeRequestsDoNotCloseControlConnection` timed out in 13 of 18 runs with six copies on one processor | **The beacon was a wrong guess.** An overloaded router sends its load before its welcome, and the test's device read only the first message. 18 of 18 pass. |
| A site's own service caused a permanent warning about one region | The attribute `single-region` silences it. Inferring it would take a scan of all identities for each status. |
