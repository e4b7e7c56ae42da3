# A committed block ended at a restarted controller with a full disk

**Found by** a model checking a record of clients' requests. The controller had enforced the block from memory. After a restart it issued sessions to the device, and the command had printed no warning.

**Cause.** A starting controller asked its peers only for pending blocks, and this one could not apply the log. The command skipped its warning for a committed block.

**Fix.** Peers that are ahead of a starting controller also send their latest 4,096 committed blocks, which it enforces until its state has settled them. The warning is always printed.

**Test.** `TestStartingControllerEnforcesACommittedBlockThatItLacks`.

**Cost.** One pass over the identities at each peer for such a start. The starting controller lists those blocks as pending until it has caught up.
