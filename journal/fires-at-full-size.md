# The fires at full size, after the repair budget

## The question

Do intact streams keep flowing through both fires with 4,000 routers and 300,000 devices? One machine cannot say.
At 0.3 its largest ingress and its busiest host have a third of their load, and every role shares the same nearly full processors.
The data center's fire has passed on one machine at 0.2, and the region's has passed and failed at 0.3.

The method is fixed before the first run: 120 shards on 120 virtual machines with 565 cores, with 30, 40 and 70 ms between the regions, and the simulator's defaults. The seeds are new, from 880201 on. No run is dropped.

## Results

**Neither run passed.** Both were of the data center's fire. The region's was not run, because one machine had not passed it reliably.

| Seed, commit | Verdict | Failed connects of 3 million | Stalls | Streams lost | p99.9 after the fire, warm; cold | Takeover |
|---|---|---|---|---|---|---|
| 880201, 13d6777c | Void, and P5 and F2 fail | 5,818 | 4,790 | 0 | over 0.1% failed | incomplete |
| 880202, ccd972fa | Void (lag 16 ms), and P5 fails | 230 | 676 | 0 | 2,564; 2,804 ms | 11.5 s |

**The first run was spoiled by my mistake.** I assigned machines by the plan of the default seed, and the layout depends on the seed. Two shards with about 10,000 devices each so ran on machines with 3 and 4 cores that were meant for a transit router, in another region.
One more shard missed the start. `plan` needs the run's `--seed`.
The run still showed [a bug](bugs/audit-after-bind-stalls-busy-host.md): about 1,400 gaps of over 1 s at the busiest host began when its router returned. The second run, with that fix, had none then.

For the second run I started 133 machines with 591 cores, and left out those that were slowest in a test of 5 s. That did not predict their steal time: the median machine lost 2 to 15% of its time, and the p90 machine 12 to 28%.

| Seconds | Gaps of over 1 s | Where | Cause |
|---|---|---|---|
| 24 to 26, 59 and 60 | about 210 | Almost all on one machine with 10,000 devices | It lost 27 to 51% of its time to the hypervisor, and its collections took 1.5 to 1.9 s. It was also the last at the fire and at the hosting routers' death. |
| 30 | not separated from those of the dead hosts | The listed ones had intact paths, and lasted 1.4 to 3.3 s | Not traced |
| 142 to 148 | about 650 | One process with about 5,000 devices | A collection of 3.6 s, while its machine lost up to 68% of its time. Real devices share no heap. |

Some of these gaps are on broken paths, and so are not among the 676. No state of overload outlasted its cause by more than about 4 s.
So the runs do not show that P5 holds, and most of what they show is the machines. On such machines a pass needs processes with far shorter collections, or far less work.

## Where the time went, in the second run

| Window | Connects | p50 | Limit | p90 | p99 | p99.9 | Limit |
|---|---|---|---|---|---|---|---|
| Before the fire | warm | 10 ms | 3 | 34 | 200 | 1,175 | 70 |
| After it | warm | 40 | 30 | 102 | 653 | 2,564 | 70 |
| After it | cold | 77 | 60 | 171 | 1,035 | 2,804 | 100 |
| One survivor | warm | 38 | 30 | 76 | 354 | 2,115 | 70 |
| After the return | warm | 18 | 3 | 53 | 168 | 733 | 70 |

The limit is the round trips that the connect needs.

| Phase | Half | 90% | Last | The last one's machine: busy; steal |
|---|---|---|---|---|
| The last slow connect of each of 30 shards, after the fire | 2.7 s | 4.9 s | 11.2 s | 43%; 51% |
| The same after the hosting routers' death | 3.2 s | 3.2 s | 3.4 s | 64%; 30% |
| Takeover of 1.15 million circuits | 2.1 s | 3.9 s | 11.5 s | |

After the fire the run used 102 cores: access routers 30.5, devices 30.5, hosts 15.4, transit 12.7, hosting 9.0 and controllers 3.7. That is 6.8 ms and 51 socket writes for each connect.
The median machine spent 7% in user code and 26% in the kernel, none on disk, and was idle for 52%.
