# `block` omitted a distant controller

**Found by** a model testing access and credentials. A partitioned controller, 300 ms from the admin, never got a block for which the command had exited 0. The device kept its stream and made new ones.

**Cause.** A request to every controller waited for the others for 500 ms and the round trip of the *fastest*. A handshake takes two round trips of the slowest, and a lost SYN 1 s more.
`backup` omitted such a controller's pending blocks in the same way, `retire-ca` its evidence, and `get circuits` its circuits.

**Fix.** `block`, `backup` and the check of `retire-ca` omit a controller only when its probe has failed, as a command to that controller alone would.
Other local reads wait while a handshake makes progress. A linearizable read keeps the fixed window, for its 1 s bound.

**Tests.** `TestBlockAndBackupReachAControllerAfterALostSYN`, `TestCircuitsIncludeAControllerWhoseHandshakeMakesProgress`.

**Cost.** Beside a silent controller those three commands end after 5 s, not 0.5 s. The block is in force as early as before.
