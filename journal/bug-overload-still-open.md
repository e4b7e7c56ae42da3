# Four overloads that still break a promise

**Found by** benchmarks and full-scale runs. These attempts used the deterministic simulation, in which each frame costs the same CPU and a line is one unbounded queue. No fire was run again.

| Overload | Cause | Attempt | Expected failure |
|---|---|---|---|
| Opens fill a host's line. Its streams stall for 31 s. | Thousands of opens pass before they are late. The host then probes for each of those streams, which keeps the line full. | Urgent and repeated segments do not count as an open's answer, so that the ingress throttles sooner. Unknown outcomes fell from about 1,100 to 242 and 456, but streams still stalled for 26 and 30 s. | `TestKnownIssueFullLineOfHostStallsStreams` |
| Ten to twenty times the capacity reaches the egresses at once. Dials wait for their deadline. | What arrives before the level takes effect cannot be refused, since only the ingress may say that early data reached no host. | [The level counts the background queue](bug-level-ignores-background-queue.md). That is the one committed change, and removes 88% of them. | `TestKnownIssueSuddenOverloadOfEgressesRefusesSlowly` |
| 2,000 streams of 20 devices move to an ingress that handles 500 frames a second. 1,880 are lost. | Each stream repeats its resumption, and the repetitions take the router's CPU. Hosts give up after 50 s, which the promise of cleanup within 60 s bounds. | Repeating only with probe credit changed nothing. A delay that grows with the device's streams and doubles lost 1,464, and would slow ordinary failover. | `TestKnownIssueSlowHerdLosesStreams` |
| A client starts ten times the dials that its own CPU serves. Its stream stalls for 18 s. | Nothing admits a process's own dials. | Holding dials while the process's timers are late changed nothing, probably because those timers wait in the same backlog. [An earlier attempt](router-overload.md) read the runtime's run queue. | `TestKnownIssueClientWithoutCPUStallsItsStreams` |

A host that is short only of CPU, with callers that obey, passed at ten times its capacity: no stream stalled for over 0.2 s, refusals took at most 2.2 s, and it recovered within 1 s. Its collapse at full scale has not been run again.
