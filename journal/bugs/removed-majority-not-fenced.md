# A removed old majority was never fenced

**Found by.** A model testing the operator's tools.

**Symptom.** After the runbook's recovery and `cluster remove`, the old majority's network returned. It kept its own quorum, and 11 to 14 of 20 acknowledged deletions were lost.

**Cause.** The cluster epoch travelled only on connections between members. Peers and routers refused a removed controller before they had shown it the epoch, and routers stopped dialing it.

**Fix.** A peer sends its `MembershipProof`, which holds the signed epoch, before it closes a refused connection. A router shows the epoch in a Hello of its own, and after a recovery keeps dialing the addresses of removed controllers.
It also shows up to eight earlier epochs, because the excluded controller may not know the last signer. A controller takes a signed epoch even from a router that it refuses.
Until it is fenced, an old majority answers `STALE_REPLICA` to an `Apply` whose caller has seen a later epoch.

**Tests.** `TestSurvivorFencesRemovedMajority`, `TestRouterFencesRemovedMajority`, `TestOldEpochRefusesAWriterThatHasSeenARecovery`.

**Cost.** After a recovery each router tries each removed controller's address every 5 s, for at most 15 addresses.

This fix missed [a majority whose root is retired](retired-root-hides-epoch.md).
