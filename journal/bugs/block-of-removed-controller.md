# A pending block ended with its controller's removal

**Found by** a model testing access and credentials, and one checking a record of clients' requests. An admin blocked a device at a cut-off site, whose controller then died and was removed. The site's router offered the block, and was told that it was settled.

**Cause.** Only the controller's signature authenticated the block, and its key left the state with it.

**Fix.** The command signs its request too: the name and the time. For an absent signer a controller accepts that signature, if the block names that identity or person, the actor's recorded role permits it, and no unblock or deletion has followed.

**Rejected.** Keeping the keys of removed controllers would let the thief of one block anybody.

**Test.** `TestOnlyTheActorVouchesForTheBlockOfARemovedController`.

**Cost.** About 90 bytes more in a pending block. A block from a v0.4.0 command has no such signature.

## The signature prevented a return to v0.4.0

**Found by** a model reviewing the fix. During a rolling upgrade, a controller with a pending block was returned to v0.4.0, and exited with `unknown field "proof"`.

**Cause.** v0.4.0 reads `blocks.json` strictly, although it ignores unknown fields on the wire.

**Fix.** A block gets its proof only once revision 2 is active. Before that, any v0.4.0 controller would tell the router that the block is settled anyway.

**Test.** `TestBlockHasNoProofWhileAControllerCanReturnToAnEarlierRelease`.

## A slow clock voided the signature

**Found by** the same review. An admin whose clock was 2 minutes behind blocked a device that had just been unblocked. The block still ended with its controller's removal.

**Cause.** The command signed its wall clock's time, which controllers compare with the cluster time of the last unblock or deletion.

**Fix.** It signs the cluster time that the block's first step returns. The wall clock remains only for a controller that has no cluster time.

**Test.** `TestBlockIsSignedWithClusterTime`.

**Cost.** A compromised controller chooses that time. After its removal, a compromised router could repeat that one block until then. While it is a member, it can block anybody.
