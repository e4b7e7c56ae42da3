# A step of cluster time dropped a confirmed block

**Found by** a model that read the journal. It was listed as a limit.

**How it showed.** In the test below: the majority steps cluster time forward by an hour, and replaces an identity. A minute later a controller without quorum confirms a block of that name. The block is dropped when the partition heals.

**Cause.** A deletion voids the block of a name if its time is later, and the two times were from either side of the step.

**Fix.** `cluster step-time` records its size in the store (revision 4). A block is compared at its time plus the steps after the index that it has signed, so this also holds for a copy at a router.
The step is no command of the store, so it is recorded before and after. A deletion from before the step can therefore fail to void a block, by up to the step's size, which errs toward denial.

**Rejected.** Dating the block again from the boot clock fails after a reboot and for copies. Dating it by the wall clock lets one wrong clock block a name for years.

**Test.** `TestStepOfClusterTimeLetsNoEarlierDeletionVoidABlock`.

## The same with a removed or a paused controller

**Cause.** The proof that vouches for a removed controller's block was compared without the steps. A controller whose virtual machine had been paused, with no witness, dated its block too early.

**Fix.** Both comparisons now share one function. The block's index is not signed by its actor, but a false one errs only toward denial.
A controller remembers the monotonic time of each block of a name that it makes, and dates the block again once cluster time shows that its own was behind.

**Still open.** Steps before revision 4, and a paused controller that also restarts before it learns the time.

**Tests.** `TestStepOfClusterTimeVoidsNoBlockOfARemovedController`, `TestPauseOfAControllerLetsNoEarlierDeletionVoidItsBlock`.
