# A linearizable read of runtime state took 5.4 s to be refused

**Found by** a model testing the core.

**How it showed.** Three controllers fell silent, and a fourth 0.3 s later. `get routers --linearizable` waited for it, as did terminators, links and circuits.

**Cause.** These reads used the retry policy of a local read, which has no deadline. So did `transfer-leader` and `step-time`.

**Fix.** All of them use the deadline of a request that needs quorum. The slowest refusal then took 0.93 s.

**A distant client.** Just after quorum was lost, a controller waited 450 ms for a proof, and a new process spends three round trips besides. From a round trip of about 170 ms, that was over 1 s.
A shorter wait for everybody would refuse writes in a healthy cluster that spans continents. So the client's first attempt says how long its path lets the controller wait, and the controller
obeys down to one and a half times its last round. At a round trip of 240 ms, six refusals after a one-way cut took 0.87 to 0.93 s.
If three round trips and one round exceed the second, no controller can both serve that client and refuse it in time, and it is served.

**Tests.** `TestLinearizableRuntimeReadHasADeadline`, `TestFirstAttemptNamesTheTimeThatItsPathLeaves`, `TestQuorumTimeoutOfRequestShortensOnlyAnUnusualWait`.

**Cost.** One request header. A new process at a round trip of over 130 ms is refused after a shorter pause of the leader than before: 130 ms at 240 ms.

## Again, for a distant client beside silent controllers

**Found by** a model timing every command that needs quorum. At a round trip of 250 ms, these reads were refused after 1.3 s.

**Cause.** They ask every controller, and waited for the silent ones for 500 ms and a round trip after the first handshake. Nor did their attempts count that handshake in the time that they allow a controller.

**Fix.** If no controller has served the read when its refusal is due, it waits for no other. Each attempt counts from the start of the read.

**Test.** `TestDistantGatherWithoutQuorumDoesNotOutwaitASilentController`.

**Cost.** Such a client, as for any other linearizable read, is refused after a shorter pause of the leader.

**A controller that falls silent after its handshake** still got 875 ms from its attempt, so at a round trip of 250 ms the refusal took 1.4 s. Once another controller has refused and the refusal is due,
the read now stops waiting for one that has left its probes unanswered for a round trip and 150 ms. `TestDistantGatherDoesNotOutwaitControllerThatFallsSilent` shows it.
