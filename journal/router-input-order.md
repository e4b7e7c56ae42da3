# The order of a router's input

## The problem

Each connection has a goroutine that takes the router's lock for each frame. Go serves them about equally, both at the lock and in the run queue.
An ingress has thousands of devices and a few links. So under a flood the link that carries all answers got the share of one device.
Answers, revocations and timers waited for seconds. Devices then repeated their opens and pinged, and the ingress never recovered.

## Attempts

An ingress with 2,000 devices shares its core with seven busy processes. It is offered 100 dials a second, 8,000 for 3 s, and 100 again.
The figures are how long it then serves under half of the dials (limit 8 s), and the longest echo of an established stream (limit 5 s). Each step is one run, and includes the steps above it unless it replaces one.

| Step | Outage, longest echo | Result |
|---|---|---|
| One `sync.Mutex` in front of the lock, for all devices' readers | 21 s, 21.7 s | Failed. In order of arrival, each frame of one read waits for a frame of every other device, so nothing shares a write. |
| A gate that lets the running reader go first, in its place | over 10 s | Failed |
| Expired opens shed by source, and paced announcements | 5 s, 7.5 s | Failed. Links no longer waited for the lock, but for the processor. |
| At most 32 devices' reads for each processor | 5 s, 3.6 s | Passed |
| A device's ping also sheds its expired opens | 3 s, 2.9 s | Passed |

The workload `flood` has 2,000 devices that each send 100 datagrams a second through an ingress with two cores. Other devices' echoes and dials must take under 2 s.
With the first gate the longest took 339 ms. After the last step above it took 3.2 and 3.9 s, which went unseen for an hour because only the other workload was repeated.
A slot lasted for a whole read, and a quiet device waited for the backlog of every busy one. With 16 frames in a turn it took 739 ms, and the first workload gave 2 s and 4.3 s (one run each).

## The choice

- `driver.ReaderGroup`: at most one reader of clients' frames and one of hosts' frames waits for the lock.
- `transport.ReadSlots`: the other readers wait on a channel, not in the run queue. A reader gives up its slot after 16 frames, and before anything that can block on its peer.
- A router's timers hold the lock for a bounded time, as an endpoint's already did. `Node.Advance` is gone.

One loop that polls every socket would give exact control of the order. It would also replace the TLS readers, so it was not tried.

## Tests

`TestOneReaderOfGroupWaitsForLock`, `read_slots_test.go`, `TestSlowServerStartsLiveTasksSoonAfterBurst` and `TestFullServerCountsLongRoundsAsWait`.
They pin the mechanisms. The project's benchmarks do not yet hold the two workloads on real processes, and neither workload has had three runs.
