# A denial is final only from a read index

## Problem

A router put a follower's denial to the controller whose last status named it the leader. An election and a write can both precede the next status,
so a dial right after its grant was denied ([follower](bugs/dial-denied-after-grant-without-cpu.md), [deposed leader](bugs/deposed-leader-denied-dial.md)).
With three real controllers and six routers, `TestRequestRightAfterGrantOfNewLeaderSucceeds` had denied dials in all 12 rounds of three runs, and 69 of 72 dials were denied.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| The controller holds each denial for a ReadIndex round | It saves a round trip. But the router would count the round as that controller's latency, hedge after 20 ms, and mark it overdue, so denials would move allows to distant controllers. It also holds memory for each denial. |
| A status says whether its controller has quorum | That is the old bug again: quorum can return, and a write follow, between two statuses. |
| **The router asks for a read index, after the denial** | One small request serves all denials of a router, and one round all routers. Allows take the same path as before. |

## Design

`indexReader` asks the nearest current controller, and all of them if that one fails or takes 250 ms. A denial from the read index or later is final. An older one is asked again at the controller that answered.
A controller without quorum answers at once with its own index. The controller that acknowledged a write has applied it, so even then the write counts if the router reaches that controller.
After a failed round a controller starts no other until its lease is renewed, so only one round of an outage times out.
Pending blocks used the leader in the same way, and now use the controller that gave the read index.

`isFinalDenier` and `findLeader` are gone. A denial still goes to the leader while only controllers of v0.4.1 have quorum.
The early status of a new leader stays for routers of v0.4.1.

## Results

The test above passes. With simulated controllers 3 ms (near) and 70 ms (far) away:

| | Time to a denial |
|---|---|
| With quorum | 6 ms, plus the controller's round |
| Without | 76 ms: one round trip to the farthest survivor more than before |

With real controllers on loopback, the first denial after two of three had stopped took 429 to 464 ms, and each later one under 1 ms (three runs).
2,000 denied dials in 30 ms took at most 12 reads, and each allow among them took 3 ms. 1,001 requests at one controller took 2 rounds.

## What went wrong

- **A silent leader cost 1.2 s, and under 1 s before.** The read did not wake the failure detector. It now does, once it has asked all controllers.
- **Allowed frames waited for a denial in the same batch.** The egress now applies the allows of a reply at once.
- **`TestDialRightAfterItsGrantSucceeds` failed in 1 of 20 runs with the race detector, and in 0 of 20 before.** An egress applied a confirmed denial to an open that had arrived after its request, and so perhaps after a grant.
  That window existed before, and the round widened it. Such an open now gets a request of its own (`TestDenialDoesNotCoverLaterOpen`), and 72 of 72 runs passed.
- **Logins were exempt at first, because a login may not wait for a peer.** That promise is about the capacity for allowed logins, and a deposed leader denied 7 of 24 logins just after an unblock
  (`TestLoginRightAfterUnblockOfNewLeaderSucceeds`, real controllers). A denied login now waits for the read, and an allowed one starts none.
- **Two denied accesses stopped all other held frames of an egress.** Their requests kept both slots of the window during the read: an allow took 761 ms beside a silent controller, in place of 3 ms
  (`TestDeniedBatchesDelayNoAllowedItem`, simulated). A request now leaves the window with its first answer, and up to 1,024 wait for their reads outside it.

## On real processes

Five controllers on loopback, ten denied and ten allowed dials a second, and faults by `SIGSTOP`. The table has the slowest denial of one run. The median was 3 to 5 ms throughout, and no allowed dial took over 25 ms.

| Fault | v0.4.1 | With reads |
|---|---|---|
| None | 7 ms | 11 ms |
| The leader stops | 739 ms | 810 ms |
| The leader and two followers stop | 728 ms | 1,261 ms |
| Three followers stop | 23 ms | 1,270 ms |
| From 5 s after the loss of quorum | 9 ms | 8 ms |

Only the denials of the first 1.3 s without quorum are slow: until a round has failed, a router cannot tell that outage from an election.
In a mixed cluster the median rose to 170 ms, which looked like a regression. It also did with v0.4.1 alone: that run had first granted and revoked the access.

Another series had fewer dials. With five controllers and a denied dial every 250 ms, the slowest denial took 0.83 s after the leader was paused, and 0.77 s after it was paused with two others. v0.4.1 took 0.72 s in both cases.
After a kill, and without quorum, none took over 0.1 s. Each is one or two runs on a busy machine.

## What remains

- A series of opens defers an egress's denial for at most 1 s, or a revoked device could keep its streams from being reset. An open in the last round trip of that second can share a denial from before its grant.
  So can an open that crosses the egress's `Denied` message, which names an identity and an index, and no circuit. Both need an ingress that still allows the access from its cache.
  That message [now names the circuits that it covers](routers-decide.md), and the deferral is gone (`TestDenialDoesNotCoverLaterOpen`).
