# Simulating the loss of a data center

## Problem

Every scenario lost either the controllers alone or the warehouses too, so none showed that a region's warehouses depend on its transit routers.
Devices also ran in their routers' processes. They shared the routers' gate for new work, so a router could not be overloaded by its clients, and no figure told the routers' CPU from the load generator's.

## The baseline is b970a67

That commit changes only the simulator. Its controllers, routers and SDK are v0.3.0's, so a gain over it is the product's.

| Question | Options | Chosen, and why |
|---|---|---|
| Where do devices run? | Other machines; other processes of the router's machine | The same machine. A site's LAN has no delay, and a virtual network adds about 3 ms and limits packets. |
| When do they start? | With the routers; once their machine's routers are ready | The second. Refused connections once delayed the configuration by a minute. |
| How is a run pinned? | Lists of processors; a count for each role and region | Counts. They need no parser, and one command works on every machine. |
| How large is a surviving host's machine? | Its share with no fault; its greatest share over the scenario's outages | The second. The central host of the most popular service goes from 3.5% of all connects to 14%. |
| Was a repeat for a dead host? | Ask the SDK where the early data went; ask the ground truth | The ground truth: a host of the service was down. The SDK does not say, and must hold nothing for the simulator. This overcounts, so `slow.txt` also shows when each repeat happened. |
| Which services are common at scale 0.1? | 5, as before; 50 | 50. With 5, an ingress held a tenth of the listeners that it holds at full scale. |

Scale 0.1, seed 101, once each, on five 8-core virtual machines with the built-in round trips. Times are p99.9 in ms, warm / cold.

| | Before the fire | After it | One survivor | After the return | Failed | Streams lost |
|---|---|---|---|---|---|---|
| `region-fire.yaml` | 94 / 113 | 103 / 152 | 117 / 227 | 126 / 210 | 0 | 0 |
| `data-center-fire.yaml` | 90 / 101 | never | never | 4,383 / 5,716 | 107,067 of 299,916 | 2,008 |

Before the region fire the devices used 2.9 cores, the access routers 2.0, hosts 1.8, controllers 1.4, transit routers 1.3 and hosting routers 1.1.

## Later changes to the simulator

- The checks took every fault that includes a host for one that may break any stream. A data center's outage now excuses only the streams of its own hosts and those through its routers.
- `remote_fallback` sent all of a region's devices to one other region. The SDK keeps the order of named routers, so the simulator now names one in each region, in an order that depends on the device.
  **That spreading is the simulator's,** and stands for what the SDK does with routers that it finds itself.
- `predicts_losses` compares `cluster what-if` with the ground truth. The first comparison differed by four displaced devices: the cluster counts hosts as devices, and the truth now does too.
- A process of a shard had as few as two threads, and the east's 110 access routers needed 0.75 of them. The region's return doubles their load for a few seconds, so they saturated while the machine had processors left.
  Each now has at least four. **That gain is the simulator's.** That the routers then took 23 s or more to recover was the product's fault.
