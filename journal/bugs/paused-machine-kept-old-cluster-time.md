# A paused virtual machine kept its old cluster time

What this entry leaves open is superseded by [Unknown elapsed time revokes the signing keys](../unknown-elapsed-time.md).

**Found by** a model checking a recorded load against the promises.

**How it showed.** Two ways, each with a boot clock set back in a time namespace. One of two survivors missed two minutes, and 25 of 60 logins then failed
with `UNAUTHENTICATED`, because each refused the other's beacons. A member that missed 15 s won an election, and every member's time stepped back by 15 s.

**Cause.** Missed time was added to the lease's age, but not to cluster time.

**Fix.** Every message between controllers carries cluster time. A member steps forward when two peers, or one and its wall clock, are ahead by a second or more.
It hears those before it can answer as leader. Time that only routers show corrects what the member serves, and is never handed to peers.

**Wrong guess.** The first version let a router confirm a peer. A router has its time from the controllers, so one wrong clock could have confirmed itself, and a step forward cannot be undone.

**One peer.** A member with one reachable peer, whose wall clock stood still as well, had no second source. Both clocks of that peer could have stepped forward instead.
But a step adds one tick to a process, and real time adds one every 50 ms. So every message also carries the sender's count of ticks, which confirms its time.

**What remains.** If that only peer also restarted or stood still during the pause, it counted fewer ticks, and time can step back by the rest. Nothing then tells the pause from a step.
`TestKnownIssuePausedLeaderStepsTimeOfOnlyPeerBack` shows a reboot and a stall of the peer. After a restart of its process alone the peer keeps its time, and the leader stays behind while the two have no quorum.

**Tests.** `TestPausedLeaderDoesNotStepClusterTimeBack`, `TestPausedSurvivorServesTheTimeThatRoutersShow`, `TestOnlyPeerConfirmsMissedTimeButNoStepOfItsClocks`. `TestOneMachineCannotStepClusterTimeForward` guards the fix.

**Cost.** About 15 bytes in each message between controllers.
