# What the simulator could not see

## Problem

v0.2.0 passed every scenario, and still had faults that users met: queueing on slow lines, pushes that waited 40 s, and retry
storms. The simulator had no way to cause or count any of them. It also blamed the product wrongly in two ways.

## Bandwidth

| Option | Verdict |
|---|---|
| A FIFO with a departure time in each write's header | The reader estimates the clock offset from the least delay of those stamps, so stamps in the future break it. The downstream direction would also need state shared between the processes of several transit routers. |
| The kernel's shaping in namespaces | Needs root, and one namespace for each of 3,700 sites. It is what `bench link` does for one line. |
| A token bucket for each direction, both at the site's end | Chosen. The site is in one process, so no state is shared. Each connection reserves at most 4 ms of the line at a time, which gives equal shares. |

The downstream sender feels the limit only through socket buffers, which on loopback grow to megabytes. They are fixed at 128 KiB
at each end of a connection that crosses a line. The model has no loss, so it is kinder than a real drop-tail queue.

## Linearizability

Porcupine's search took over 8 minutes and 13 GB on bursts of concurrent writes, and a timeout counted as a violation. The plan was to
bound it and report `not_run`. But every write has a unique value, and for such a register no search is needed: a history is
linearizable unless a read precedes its write, or two values each have an operation that precedes one of the other's (Gibbons and
Korach). That is a sort and a binary search, so the rule always gives a verdict. It agrees with Porcupine on 20,000 random
histories, and decides 100,000 operations, thousands of them concurrent, within the package's 1.3 s of tests. Porcupine remains as the test's oracle.

## Void runs

Over 0.5% ineligible connects voided a run, so losing a site was void by construction. The limit exists to catch a scenario that
excuses failures by accident. A field in the file would have changed the reference scenario, so the limit is derived: it applies
if every fault only tests redundancy. Otherwise only a run with no eligible connect is void.

## Dating a lost idle stream

An idle stream was dated when its lifetime ended, possibly minutes after the fault that excused it, which gave false violations.
A goroutine for each of 2 million streams is too much. Taking the stream's whole life as the uncertainty would excuse nearly every
loss. They are now polled once a second, from the first fault on, which leaves the CPU figure before the fire alone.

## Leaks

Comparing the nodes' counts with the devices' open streams needs a consistent snapshot across processes. Closing every stream after
the run and expecting zero needs none. It costs a few seconds when nothing leaks, and 60 s when something does.

## What v0.2.0 shows now

One run each, seed 1, on a shared machine.

| Scenario | Result |
|---|---|
| `busy-site` | 3,754 of 11,010 warm connects fail, and the median takes 5.9 s. 4.2 dials for each connect before any fault. P3, P5 and F2 fail. |
| `router-deaths` | Gap p99 with the device sending: 788 ms (transit), 825 ms (egress), 823 ms (ingress). With the host sending, 28 s after a silent ingress. 111 repeats by the simulator hid as many unknown outcomes. |
| `host-speaks-first` | The host's first message waits 1.7 s after a transit router's death and 41 s after an egress's (p99). After an ingress's reset, 125 of 397 had not arrived 25 s later. |
| `host-loss` | 430 dials for each connect while the hosts are dead, and each connect to them takes its whole 10 s to fail. |
| `site-outages` | 6.1 connection attempts for each connect while the routers are frozen. After the devices' power cut, hosts still serve 482 streams 62 s after the run. The run was void for lag. |
| `split-controllers` | 610 of 2,738 warm connects fail, at up to 40 dials for each. |
| `site-cut-off` | 3,792 of 3,915 connects to the site's own services fail. |

## What they found in the new data plane

The same scenarios, seed 1, within half an hour of its first run.

| Scenario | Result |
|---|---|
| `router-deaths` | Gap p99 at most 215 ms for a transit or egress router, and 396 ms for an ingress, with either end sending. |
| `host-speaks-first` | p99 at most 203 ms. |
| `no-controller` | 0 of 15,100 connects fail in 302 s. |
| `split-controllers` | None fails. |
| `busy-site` | None fails, and p99.9 is 241 ms. But echoes waited up to 2.1 s, until the scheduler let a circuit with nothing queued go first. Seeds 1 and 2 pass since. |
| `host-loss` | Two of six hosts bound 10 s late after starting with their routers: a router did not tell devices that it had gained a controller. Fixed. Dials were still 54 for each connect, and 10 once devices backed off. |
| `site-cut-off` | 268 of 3,915 fail, all at a site with three routers whose host binds through two. A site's routers have no links among them. |

## Corrections to the simulator

- The first "expected failure" label reused the rules' ground truth, which errs toward excusing the product. It called 652 failures of
  v0.2.0's `split-controllers` expected. A label now needs a fault that certainly forced the failure.
- The connect timeout first covered a whole large reply. In `busy-site` with seed 2, two 100 KB replies began within 171 ms and
  missed 10 s, on a line shared with about 100 transfers. The timeout is defined for the first byte, so the rest now fails only on a stall.
- `overload.yaml` was void by construction, because its generator shares the exhausted processors. A window can now declare the overload.
  On 4 shared processors at scale 0.5, streams still stalled until about 10 s after the load fell, so the scenario does not pass by that change.
