# A console that answers "why can't this scanner connect?"

The first console described the control plane. With every router dead its banner said "The control plane is healthy", which was true and
useless, and a search result led nowhere.

## The banner

It now answers one question, from the lease (status, polled each second) and from routers, links and hosts (network, every 2 s).
It is green only if both are current. Three cases needed their own words:

| Case | First version | Now |
|---|---|---|
| No quorum, but a majority of voters answers | Advised `cluster recover` for a second, during each election and just after a recovery | "Waiting for quorum", with no such advice. A delay before the advice was the other option, but it would still advise recovery while a reachable majority cannot talk to each other, where recovery is wrong. |
| The console reaches a minority that hears no router | "Devices cannot connect", while the test's device was connecting through the majority | "May be unable", and a note on every page. Nothing on that side can tell a partition from a fire. |
| The status request times out | "No connection to holdfast console" | "No controller answers". With all five paused it appeared after 5.4 s. |

## Refreshing without losing focus

Each refresh replaced the nodes, and with them focus and selection.

| Option | Verdict |
|---|---|
| Skip refreshes while something is focused or selected | A keyboard user always has focus somewhere, so the page would be stale during an outage. Not built. |
| Restore focus and selection afterwards | Needs an identity for each node anyway, and misses typed text, scroll offsets and open `details`. Not built. |
| Vendor a library such as idiomorph | A minified third-party file under Trusted Types, for one function. Not built. |
| Patch the tree in place | 50 lines, in `patch.js`. Rows have keys, so a new event does not change the target of a focused link. A text node changes only in the range that differs, so a selection survives "(13s ago)" beside it. |

## Links

A page is a URL fragment in query syntax. The browser then provides back, forward and reload, a fragment survives the login redirect, and
parsing cannot fail. A restarted console has a new secret path. Handing it to old tabs through a `BroadcastChannel` would also hand it to
any page that another server once served on that port, so the old tab explains itself instead.

## Learning controllers

The client's pool was fixed when it opened. Learning from the page's own status requests would stop whenever no tab is open, so the command
polls every 2 s. It adds from any view, and removes only on a view with quorum. Saving the addresses exposed a fault in `RefreshControllers`:
it wrote back the credentials loaded at the start, which in a process that runs for days would undo a renewal. It now rereads the file.

## Figures

Chromium against `holdfast dev`, as a helpdesk, with three of five controllers dead, on 32 shared cores with a load average of 40 to 90.
The time is from the first key of the name to the cause on screen. A script types, so a person's typing and reading come on top.

| Cause | Keys | 10 identities or fewer, two runs | 300,000 imported, one run |
|---|---|---|---|
| Offline | `/`, name, Enter | 184, 279 ms | 164 ms |
| Blocked | the same | 249, 286 ms | 174 ms |
| Site cut off | the same | 202, 316 ms | 154 ms |
| No policy | and then Tab, Enter | 220, 307 ms | 200 ms |
| Host down | and then Tab, Enter | 284, 392 ms | 226 ms |

The machine's load matters more than the size. The imported identities were not enrolled, and the access log was small.

The network summary scans all identities at every controller. With 300,000 and no traffic, one controller used 4.3 and 4.5% of a core with no
tab, 5.6 and 5.8% with the overview open, and 8.3 and 7.3% with a service's page (8 s each). Each further tab should add as much again.
A hidden tab stops asking for events, which read the disk.

## What the screenshots showed

- Capitalizing the controllers' sentences turned a path into "Edge-1 > transit-3". Checks are now shown as they are written.
- A 117-character service name in the verdict pushed the cause to its sixth line on a phone. The headline now has only the cause.
- Sentences had UTC timestamps beside fields in local time.
- A router that had never enrolled drew an empty card for its region, which made the map take the full width.
- On a phone the countdown was below a screen of advice.

Tickets are now cached, so the dials that the chart of new circuits counted are near 0 when all is well. It and the Grafana dashboard count
reported opens instead: 19.5 a second for a test that connects every 50 ms.

The browser test failed once on a busy machine, and the page was at fault: ArrowDown focused a match of an earlier prefix, which the next
response removed. The key now waits for the current query's matches, as Enter does, and a test delays the response to check that.
