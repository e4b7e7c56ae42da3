# `block` omitted a distant controller

**Found by** a model testing access and credentials. A partitioned controller, 300 ms from the admin, never got a block for which the command had exited 0. The device kept its stream and made new ones.

**Cause.** A request to every controller waited for the others for 500 ms and the round trip of the *fastest*. A handshake takes two round trips of the slowest, and a lost SYN 1 s more.
`backup` omitted such a controller's pending blocks in the same way, `retire-ca` its evidence, and `get circuits` its circuits.

**Fix.** `block`, `backup` and the check of `retire-ca` omit a controller only when its probe has failed, as a command to that controller alone would.
Other local reads wait while a handshake makes progress. A linearizable read keeps the fixed window, for its 1 s bound.

**Tests.** `TestBlockAndBackupReachAControllerAfterALostSYN`, `TestCircuitsIncludeAControllerWhoseHandshakeMakesProgress`.

## Two more omissions

**Found by** a model checking a record of clients' requests. `block` exited 0 without a controller that had just started, and without one that the identity file did not list. Both were cut off from their peers, and went on issuing sessions.

**Cause.** `NOT_READY` was ignored, on the theory that such a controller asks its peers before it serves. It does, once, and need not get an answer. And only the file's addresses were asked.

**Fix.** `block` repeats the request at a starting controller for 5 s, and then names it and exits 1. `block` and `backup` also ask each member that a reached controller lists.

**Tests.** `TestBlockReachesAControllerThatIsStarting`, `TestBlockNamesAControllerThatStaysUnready`, `TestBlockAndBackupReachAMemberThatTheIdentityFileOmits`.

## A regression of that fix

**Found by** a model reviewing it, by reading. Beside a silent controller, the block of an unknown name, and any block at an omitted member, took effect only after the first round's 5 s.

**Fix.** Each controller has its own request, and a member is asked within 0.5 s of being listed. A name that no majority has confirmed is bound by the first request, not by a second round.

**Test.** `TestSilentControllerDelaysNoBlockOfAnUnknownNameAtAnOmittedMember`.

**Cost.** Beside a silent controller those three commands end after 5 s, not 0.5 s. The block is in force as early as before.

## Its error named one controller

**Found by** a model reviewing that change. With all five controllers down or silent, `block` and `backup` reported the failure of only one.

**Cause.** Each controller's own request described its failed probe as "no controller answered", and one of those errors was selected.

**Fix.** Failed probes are collected apart from refusals, and reported together if nothing else has answered.

**Test.** `TestBlockWithoutAnswerNamesEveryController`.
