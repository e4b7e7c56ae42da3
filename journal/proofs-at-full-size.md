# The proofs at full size

## Problem

No run with 4,000 routers had passed every check. The [last four](where-the-time-goes.md) put about 120 routers and 10,000 devices on each access machine of 6 or 7 cores, and used every machine that they got.
Their stalls were on the fullest machines, so they could not separate the product's tail from that of the machines.

## The rule for machines, fixed before the first run

- Every role has a size: 8 cores for controllers, access shards and the two busiest hosting shards of a region, 5 or 6 for other hosting shards, and 3 or 4 for a transit router. That is 127 machines and 683 cores at scale 1.
- About a tenth more machines are started. All run a fixed loop of map updates and system calls on every core for 5 s, together. In each region and size, the spare ones are removed: first those with over 10% steal time, then those that did the least work.
- Within a region the controllers get the machines that did the most work, and the other shards follow by their planned load.
- No machine changes after that, and every run that starts is reported.

## Question for the first two runs

The region's fire has not run at this size with the feed or with hedged dials, and its busiest service has one host. Does it pass? And do streams still stall in the data center's fire when the access machines have headroom?
Commit 817368fd, seed 161, once each, without profiles. These two runs look for faults, and are not the proofs.

Both were valid, and both failed P5 and no other check.

| | Region's fire | Data center's fire |
|---|---|---|
| Failed connects | 0 | 298, all `OVERLOADED`, from 93 to 98 s |
| Stalls | 23, at 76 s | 150 |
| Steal time of the access machine that had them | 58% | 66 to 74%; two stalls on another, with 46% |
| p99.9 after the fire, warm; cold | 402; 719 ms | 422; 688 ms |
| Takeover | 1.9; 2.7 s | 2.6; 2.4 s |

None of those stalls or failures followed a fault. The refusals were a bug: [a starved ingress blamed its paths](starved-router.md).

**My rule for machines was wrong.** A loop that never sleeps saw under 2% steal time on machines that then lost 20 to 60% under the real load.
Afterwards I ran a loop that computes for 100 µs and sleeps for 200 µs on each core. It saw over 10% on 16 of the 24 machines that had lost the most. So that steal time is mostly the wait for a processor after each wake-up.
It also moves: one machine lost 61% in one window and 6% five minutes later, and another went from 2% to 61%. Polling in the guests' idle loop might hide it, but those machines are set not to poll, and I left that alone.

## The rule and the question for the proofs, fixed before them

- 61 machines of 8 cores are held, of which each run uses 46. Before each run, those of a region with the most steal time are left out. The first choice uses 12 s of the sleeping loop.
  Each later one uses the last 100 s of the run before, in which unused machines run that loop. The 81 smaller machines have no spares.
- Commit 4d43d217. The two fires alternate with seeds 181 to 183, then the gray fire runs with seed 184, and then, on new machines, the data center's fire at scale 2 with seed 185. Every run is reported.

Does each fire pass every check with 4,000 routers, and what fails first with 8,000?

**I ended that series after two runs.** A first attempt had failed in its set-up, because I left it 90 s. A quarter of these machines had over 25% steal time in the sleeping loop, and the spares could not cover them.

| | Data center's fire, seed 181 | Region's fire, seed 181 |
|---|---|---|
| Verdict | Void, with a generator's lag of 10.2 ms. P5 failed. | P5 and F2 failed. One process missed the start, so 3% of the devices were absent. |
| Steal time, beside about 105 busy cores | 90 cores | 95 cores |
| Failed connects | 0 | 8,211 |
| Stalls | 532 | 8,925 |
| p99.9 after the fire, warm; cold | 1,715; 2,622 ms | 6,735 ms; failed |

The second run was also my mistake. To pay for the spares I had made the hosting machines smaller, and hosting shards with a planned 3.1 cores fell on the 3-core machines with the most steal time.
One of those was 32% busy and 66% stolen before any fault, and its hosts were the only ones of their services. Most failures named those hosts or the busiest one.

## The last series, fixed before it

Choosing machines cannot avoid steal time that moves, so this series gives each machine less load. It holds 238 machines with 1,178 cores, which is what scale 2 needs. At scale 1 an access machine then has about 5,700 devices in place of 9,500.
Access shards, controllers and the busiest hosts get 8 cores, other hosts at least 5, and transit routers at least 3. Within each size the machines with the least steal time are used, measured as above.

Commit 3d8861b0, once each, in this order: the data center's fire and the region's with seed 182, the data center's at scale 2 with seed 185, and the gray fire with seed 184. The budget allows no repetition.

Eight machines had broken links or could not be reached, and were removed before the first run. Waiting for them cost the budget of the gray fire, which did not run.

| | Data center's fire | Region's fire | Scale 2 |
|---|---|---|---|
| Machines; cores used | 157; 859 | 151; 845 | 221 machines |
| Time given for the set-up | 105 s | 147 s | 175 s |
| Access shards that missed the start | 1 of 51 | none | 47 of 59 |
| Failed checks | P5, F2 | P5 | no result |
| Failed connects | 0 | 850, all `OVERLOADED` | |
| Stalls | 143 | 598 | |
| p99.9 after the fire, warm; cold | 853; 1,571 ms | 740; 950 ms | |
| Takeover | never complete | 2.9; 5.0 s | |
| Steal time | 50 cores | 41 cores | |

**Less load on each machine did not help.** Access machines that were 20% busy still lost up to 78% of their time, and their devices' connects then took up to 3.5 s. The load generator in the same processes was up to 2.5 s late at such times, so part of a stall lies outside the product.

**Steal time does not explain everything.** The region's 850 failures were refusals by the only host of the busiest service, at 119 and 120 s, on a machine with under 10% steal time. Dials to it were also slow at 7, 51, 71 and 169 s.
It holds 320,000 streams, so garbage collection is my guess. That run had no profiles. With seed 161 the same host refused nothing.

F2 failed in exactly the three runs in which a shard missed the start. The routers of such a shard stop with it, which probably leaves their circuits with no ingress to take over. I did not confirm that.

**Scale 2 has no result.** The devices of most shards were still connecting or opening their circuits at the start, so a fifth of the load ran. I had guessed 100 s for that set-up from the runs at scale 1. The shards that finished took up to 171 s, and I do not know what limits it.

## What to do next

- Use machines with dedicated processors. Six runs on shared ones all failed P5, and the rule for choosing them changed nothing that I could see.
- Give the set-up 150 s at scale 1, and measure it at scale 2 before a run depends on it. Three runs and two attempts were spoiled by a start that came too early.
- Profile the busiest host of the region's fire, and follow [the repair frames of a starved ingress](stalls-of-streams.md).

## A tenth of the size, against the first version

The region's fire ran with dca548b and 55bda90a alternately on one quiet 32-core machine, with each version's own simulator. All six runs passed every check, and no connect failed.

| Seeds 171; 172; 173 | dca548b | 55bda90a |
|---|---|---|
| Warm p99.9 after the fire, ms | 276; 275; 272 | 97; 93; 93 |
| Cold | 316; 315; 253 | 142; 143; 143 |
| First takeover, ms | 3,493; 3,586; 3,595 | 1,407; 1,399; 1,410 |
| Pause at a transit router's death, p99 | 782; 818; 802 | 201; 207; 198 |
| CPU seconds of the run | 3,071; 2,733; 2,803 | 3,017; 2,996; 3,021 |

The data center's fire then ran three times with a4c814ac alone, with seeds 191 to 193. All passed every check with no failed connect. The warm p99.9 after the fire was 234, 236 and 241 ms, and the cold one 294, 308 and 293 ms.

## The gray fire answers some writes late

The first 91 s of the gray fire ran with a4c814ac, alternately with and without its gray faults, with seeds 201 to 203. Seeds 201 and 202 failed P1 with them, and I had not printed the rule.
Repeats of both showed "without quorum a write is answered within 1 s": one or two requests, sent 1 to 2 s after the fire, waited 1.2 to 6.7 s. They were addressed to no particular controller.

It reproduces in a minute: scale 0.005, `admin: {write_rate: 400, read_rate: 800, linearizable_read_rate: 400}`, and the first 42 s. Of seeds 201 to 208, one failed with a4c814ac (4.1 s) and one with 817368fd (3.2 s), so the transfer of a slow leader did not cause it.

A trace of the client showed the cause. The slow controller kept reporting a quorum age of 0, so the client kept extending its deadline. `MeasureQuorumAge` returns 0, and requests do not expire, for 200 ms after each pause of the process.
A controller that is paused again within that time never leaves the grace. **It is not fixed.** One grace for each proof of quorum would bound the wait, but would also refuse more writes at a slow controller that has quorum, and I have not measured that cost.

The pause at a transit router's death had a p99 of 1,183, 1,446 and 1,474 ms. With d6438f4d and other seeds it was 835 ms at the median and 943 at worst. I have not traced the difference.
