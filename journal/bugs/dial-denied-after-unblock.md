# A dial just after `unblock` was denied

**Found by** two models, testing access and recorded histories.

**How it showed.** In a healthy cluster, 11 of 24 dials got `PERMISSION_DENIED` when `unblock` followed `block` by 0.1 s.

**Cause.** Every block was relayed as pending, even with quorum. A pending copy has no index, and controllers and routers dropped it only at their next tick or status.

**Fix.** A controller with quorum relays a block only if it has not committed within 0.5 s. It drops a lifted block as soon as it applies the unblock.
A router has the leader judge its pending blocks before it refuses a dial for one.

**Test.** `TestBlockThatCommitsAtOnceIsNotRelayed`, `TestDialSucceedsJustAfterItsUnblock`.

**Cost.** A block that is made just as quorum is lost reaches routers up to 0.5 s later. A refusal for a pending block takes one more round trip.
