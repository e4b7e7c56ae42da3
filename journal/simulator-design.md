# Simulator: processes, faults and load

## Problem

The reference scenario needs 300,000 connected SDK clients (600,000 sockets) and 2 million circuits, on one machine or on
dozens. A process may hold 20,000 descriptors, and workers on separate machines may take no commands.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How do shards agree? | A coordinator; a prepared directory; derive everything from the seed | The seed. It gives the topology, population, CA and every key. The price is that the keys are public. |
| Who is the "busiest" router? | Predict it from the topology; measure it | Measure it, because the controllers' routing decides the load. Each shard freezes its scores before the fault and the others read them, so all pick the same node. Two runs with one seed at scale 0.05 picked different routers. |
| How do both Zipf laws hold under a policy? | Let everyone dial everything; draw a service and then search for a permitted device; size each team by its services' popularity | The last. Everyone-dials-everything gives each cold connect a view of 5,000 entries, and a search fails when a process has no idle device of that team. Sites are likewise sized by their traffic, so a uniform draw of a device gives both laws. |
| What holds an idle circuit? | A goroutine at each end; a timer; a bucket per 10 ms | Buckets, at the client only. The client's close ends the stream at the host. |
| How is a data gap measured? | Fast probes; slow probes plus one message right after the fault | The second. With a period of 1 s a gap is understated by up to 1 s, and 20,000 probes at 10 Hz would be more load than the connects. |
| Where do routers run? | Mixed; by role | By role, so that collecting a heap of devices delays no transit router. Not compared by measurement. |

## Measurements

One 32-core VM that other jobs shared (load average 30 to 100), `scenarios/region-fire.yaml`.

| Scale | Devices | Circuits | Set-up | Cores in use | Sum of peak RSS | History | Result |
|---|---|---|---|---|---|---|---|
| 0.05 | 15,000 | 100,000 | 13 s | 4.9 | 2.1 GiB | 1.4 MB | One run passed with p99 lag 6.8 ms. An earlier one, at load average 90, was void at 30 ms. |
| 0.15, on 16 cores | 45,000 | 300,000 | 32 s | 13.1 | 8.4 GiB | 5.0 MB | Void. It saturated at 60 s and recovered at 110 s. |

System calls take 27% of an access process, 33% of a hosting process and 45% of a transit process. Most links carry a few
frames a second, so batching cannot help them. The load generator itself (`traffic.(*Devices).connect`, SDK calls included)
is 3%.

The first full-scale run, on 45 machines of 8 cores, finished set-up in 76 s. Its access processes used 105 cores, its
transit processes 23 and its hosting processes 19, averaged over a run that failed at 55 s. The network's tunnels took about 2
more cores on each machine. The layout's role weights come from these figures and an estimate of each role's packets.

## What went wrong

- **Reading the other shards' scores aborted the first full-scale run.** A shard had 1.1 s to open a connection and read them,
  3 s after a transit router's death had congested every machine, and 10 of 45 missed that. Requests are now opened 12 s ahead
  and retried, and lateness only delays the fault. Transit and hosting routers also got machines of their own.
- **Set-up with a fixed number of concurrent dials did not finish** at scale 0.25 on a saturated machine: after 100 s links were
  timing out, and the repairs added load. Each set-up goroutine now pauses in proportion to the queueing delay that it saw.
- **`nice` did not protect a run.** The kernel's autogroup scheduler divides time by session first, so jobs at nice 19 got more
  than the simulator at nice -10. Each child now has a session of its own.
- **A device gave up on `OUTCOME_UNKNOWN`.** When an access router died silently, 238 of 6,021 connects failed, because the SDK
  correctly refuses to repeat early data. The request is idempotent, so the device now repeats it within the same deadline.
- **A restart was reported as never replying** in `region-loss.yaml`. The device that timed it had fallen back to another region,
  where the controller rightly chose a nearer terminator. Such devices now stay in their region.

## What it found in the product

- A rebooted controller answered `LEASE_EXPIRED` before it knew its age, and devices took that as final: 3 failed connects in the
  reference scenario, and 755 when all five lost power.
- A linearizable read waited 5 s when its controller died in mid-request (`random-faults.yaml`, seed 1). After the first
  fix the same seed at scale 0.4 showed one of 1.1 s. Seeds 2 to 5 passed.
- Both survivors' leases turned stale a moment apart, which moved 218,000 circuits a second time at scale 0.15.
- Under processor saturation, timeouts were taken for failures: 45,000 path switches and 18,000 takeovers a second with no
  fault active, for 48 s.

`default-limits.yaml` ran twice for its 25 minutes and passed both times. In the first run logins stopped at about 10.5 minutes, 10 minutes after the cut, every connect
failed from 20.5 minutes until the majority returned, and all 60 probe streams kept flowing.
