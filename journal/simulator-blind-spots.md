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
