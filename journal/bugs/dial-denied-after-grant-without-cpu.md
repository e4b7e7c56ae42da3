# A dial just after its grant was denied while the leader stood still

Superseded by [confirmed denials](../confirmed-denials.md), which closes what is open here.

**Found by** the checker of a recorded load, in 2 of 10 runs that shared 25 cores at a load of 380. One dial in each got `PERMISSION_DENIED` after the write that permits it was acknowledged.

**Cause.** A router puts a follower's denial to the leader. But a call that already had an error stopped waiting for a controller as soon as that one was *overdue*, which is 20 ms beyond its usual latency.
So the lagging follower had the last word whenever the leader lost one packet or paused briefly. A starved machine was not needed: with two followers cut off from their peers and the others stopped for 250 ms, 5 of 5 dials were denied.

The egress had the same mistake in another form. Its check of held frames goes to the leader first, but after the same 20 ms a follower is asked too. That answer is a list of verdicts and not an error, so it ended the call, denials included.

**Fix.** A follower's denial, in either form, waits for the leader until the failure detector suspects it. The same script then denied 0 of 5.

**Cost.** In the half second after a leader dies silently, a denial comes that much later, and so do the frames that share a check with it. The detector's timeout doubles after each false alarm.

**Tests.** `TestFollowersDenialWaitsForLeaderUntilItIsSuspect` and `TestFollowersVerdictOnHeldFramesWaitsForLeaderUntilItIsSuspect` both failed before.

**Wrong guess.** The first note blamed the lack of CPU, and the README listed it so.

## An overloaded leader

**Found by** reading the fix, and shown with simulated controllers. The follower's denial also stood if the leader answered `OVERLOADED`, because a denial ranks above that error.

**Fix.** A dial or a bind then gets the leader's `OVERLOADED`. The router has recorded the denial, so its cache does not allow the request meanwhile.
It records no `UNAUTHENTICATED`, so that error stays final: replacing it would let the cache answer.

**Cost.** While the leader sheds requests, a dial that policy does deny can get `OVERLOADED` too.

**Test.** `TestFollowersDenialIsNotFinalBesideOverloadedLeader` failed before.

**A mistake in that fix,** found by a model reading it, and not run on real processes. An ingress that asks a second controller for more listeners keeps the first one's allow after any error except a denial.
The leader's `OVERLOADED` thus let a lagging controller's allow override a later denial. The denial now stands in such a call (`TestDenialOfSecondOpinionIsFinalBesideOverloadedLeader`).

## A new leader (open)

A router learns of a new leader from its next status, up to 500 ms after the election. Until then a lagging follower's denial is final (`TestKnownIssueFollowersDenialIsFinalBeforeStatusOfNewLeader`).
An [early status](deposed-leader-denied-dial.md) has since shortened that time. Asking every controller would multiply the cost of each denial in an outage.
