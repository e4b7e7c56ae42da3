# Overloads that still break a promise

**Found by** benchmarks and full-scale runs. These attempts used the deterministic simulation, in which each frame costs the same CPU and a line is one unbounded queue. No fire was run again.

| Overload | Cause | Attempt | Expected failure |
|---|---|---|---|
| Opens fill a host's line. Its streams stall for 31 s. | Thousands of opens pass before they are late. The host then probes for each of those streams, which keeps the line full. | Urgent and repeated segments do not count as an open's answer, so that the ingress throttles sooner. Unknown outcomes fell from about 1,100 to 242 and 456, but streams still stalled for 26 and 30 s. | `TestKnownIssueFullLineOfHostStallsStreams` |
| Ten to twenty times the capacity reaches the egresses at once. Dials wait for their deadline. | What arrives before the level takes effect cannot be refused, since only the ingress may say that early data reached no host. | [The level counts the background queue](level-ignores-background-queue.md). That is the one committed change, and removes 88% of them. | `TestKnownIssueSuddenOverloadOfEgressesRefusesSlowly` |
| 2,000 streams of 20 devices move to an ingress that handles 500 frames a second. 1,880 are lost. | Each stream repeats its resumption, and the repetitions take the router's CPU. Hosts give up after 50 s, which the promise of cleanup within 60 s bounds. | Repeating only with probe credit changed nothing. A delay that grows with the device's streams and doubles lost 1,464, and would slow ordinary failover. | `TestKnownIssueSlowHerdLosesStreams` |
| A client starts ten times the dials that its own CPU serves. Its stream stalls for 18 s. | Nothing admits a process's own dials. | Holding dials while the process's timers are late changed nothing, probably because those timers wait in the same backlog. [An earlier attempt](../router-overload.md) read the runtime's run queue. | None: [fixed](own-dials-stall-streams.md) later |

A host that is short only of CPU, with callers that obey, passed at ten times its capacity: no stream stalled for over 0.2 s, refusals took at most 2.2 s, and it recovered within 1 s. Its collapse at full scale has not been run again.

## Second attempts

**The slow herd** is [lost less often](repeated-resumptions-displace-herd.md). The table gives the streams lost of 400, for one seed, by the ingress's time for one frame. The expected failure uses 40 ms.

| Attempt | 5 ms | 8 ms | 10 ms | 20 ms | 40 ms |
|---|---|---|---|---|---|
| None | 112 | 320 | 377 | 400 | 400 |
| (a) The host keeps a dead ingress's streams for 10 s after each move of one | 0 | 320 | 377 | 400 | 400 |
| (b) A device has one unanswered resumption for each listener, repeats it after 5 s, and waits 60 s from its last move | 0 | 0 | 50 | 81 | 277 |
| (a), and (b) only after a late offer | 0 | 0 | 345 | 380 | 400 |
| (a) and (b) | 0 | 0 | 0 | 0 | 277 |

None was kept. With (a), one device can keep the closed streams of others beyond the 60 s of cleanup. With (b), an ordinary failover takes one round trip for each stream.
A late offer cannot select (b), because the first devices get theirs in time and then fill the queue. At 40 ms the devices time out on the router even with both.

**The sudden overload of egresses.** A device held its dials while some opens to the service were unanswered. Holding from 8 opens that were 150 ms old cut the unknown outcomes from 259 to 54, and from one such open to 3.
Holding from 8 of any age left none, but failed `TestOverloadEndsWithItsCause` and `TestRouterOverloadWithManyListenersEndsWithItsCause`, and bounds a client at 8 dials a round trip.
No window of a device helps if each of many devices dials once.

**The full line of a host.** The longest wait within the test was 9.1 s. Those windows gave 4.9 to 9.0 s. A host that sent no probe for 15 s gave 8.1 s, so the first burst of answers is the main cause, and not the probes.
Only the strictest window with no probes met the 2 s, at 1.5 s. That window fails the tests above, and without probes a host does not find a dead route.

## A later measurement

**The sudden overload of egresses no longer refuses slowly.** Over 40 seeds, every dial that failed matched `OVERLOADED`, within 1.3 s. The expected failure still passed for one dial in about one seed of 15:
the ingress had refused an open whose early data had left the device, and [such an error](../exclusive-early-data.md) always matches `OUTCOME_UNKNOWN` too. `TestSuddenOverloadOfEgressesRefusesEveryDialInTime` replaces it.

**The slow herd** loses 0, 27, 87, 396 and 400 streams at 6, 8, 10, 20 and 40 ms a frame. At 20 ms the ingress needs 8 s only to read the first resumptions. The answers to the first 80 wait behind those, its links time out, and it forwards no other for 56 s.
Only a window at the devices would prevent that.
