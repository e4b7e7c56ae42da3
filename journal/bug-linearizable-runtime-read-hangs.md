# A linearizable read of runtime state took 5.4 s to be refused

**Found by** a model testing the core.

**How it showed.** Three controllers fell silent, and a fourth 0.3 s later. `get routers --linearizable` waited for it, as did terminators, links and circuits.

**Cause.** These reads used the retry policy of a local read, which has no deadline. So did `transfer-leader` and `step-time`.

**Fix.** All of them use the deadline of a request that needs quorum. The slowest refusal then took 0.93 s.

**What remains.** Just after quorum is lost, a controller waits 450 ms for a proof, and a new process spends three round trips besides. From a round trip of about 170 ms, that is over 1 s.
A wait short enough for a round trip of 250 ms would refuse writes in a healthy cluster that spans continents.

**Test.** `TestLinearizableRuntimeReadHasADeadline`.

**Cost.** None.
