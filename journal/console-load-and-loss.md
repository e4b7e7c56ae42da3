# Load and losses in the console

An operator must find the slow link and the failing service among 4,000 routers, and a connect must not pay for that.

## Where the counts come from

| Option | Verdict |
|---|---|
| Counters for each link and service, in heartbeats | Work for every connect, a wire change, and thousands of counters a second that nobody reads. Not built. |
| The newest 10,000 events, through `ListEvents` | No new call, but at 15,000 connects a second it covers less than one second. Used only for denials, which are rare, and which several controllers record for one dial. |
| The owners' circuit records and the access log, on request | Chosen. It costs nothing while the page is closed. A link's load is then circuits, not bytes. |

Each controller owns a part of the circuits, so the top of each controller's list does not give the top of the sum. `GetLoad` therefore returns every link.
The browser sorts and pages the merged list, with no further request.

| Measurement, on 3 shared cores, one run each | Result |
|---|---|
| `BenchmarkListLinkLoads`: 4,000 routers, and 1,980,000 circuits at one controller | 200 ms, and a reply of 458 kB |
| `BenchmarkAccessLog/circuits_minute` after `-benchtime 900000x`: reading 887,971 events | 1.6 s |
| `BenchmarkSearch`: 300,000 identities that all match, and the filter `offline` | 47 ms and 51 ms |

The browser test of 12,050 links replaces the response. The page has not run against 4,000 real routers.

A short circuit has an end and perhaps an open, and after a takeover the two are at different controllers. Counting distinct IDs at each controller would count those twice.
So an end counts only if the circuit was shorter than a report interval, since every longer one has an open.

## The end of a circuit on another page

A page holds 100 events, and a circuit's open and end can be on different pages, or the end can follow the period. Remembering the pages seen would fail after a reload, and for a past period.
The page's handler now asks for the later events of its unfinished circuits, by ID. That reads the log up to now, so such a page refreshes once a minute.

## A host that is down

Terminator records outlive their hosts, so a retired host looks like a dead one. A time limit would turn the overview green while the host is still dead.
The warning therefore stays until the configuration no longer expects the host, and its next step says how to delete it.
The first version stayed orange after that deletion: a controller remembers for an hour each bind that it saw before the bind's record was committed. With quorum, such a host no longer counts.

## Order

Matches were sorted by length, to keep an exact name first. Lists are now in name order, which the scan already has, and only the exact name moves. `gate-10` therefore precedes `gate-2`.

## The spike before the fire

The simulator's chart put a connect in the bucket of its start, and the point in the middle of that bucket. One connect that began just before a fire at 6 s and took 237 ms raised the line from 4.5 s on.
A connect now belongs to the bucket of its end, and a point to the end of its bucket. The windows' figures still count a connect at its start.
