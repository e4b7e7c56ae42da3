# A removed attribute returned to an open stream, and a kept one reset it

**Found by** a tester (a model), with real processes.

**How it showed.** Over 20 minutes after a loss, `PeerAttributes` had the attribute again on a connection that had rightly omitted it. With over 32 attributes, a connection that presented only kept ones was reset.

**Cause.** The host forgot a statement once no valid token could predate it, although a stream outlasts its token. Its masks had 32 bits for 64 attributes.

**Fix.** Each stream keeps the statement that concerns it, and the masks have 64 bits.

**Tests.** `TestOpenStreamRemembersLostAttribute` and `TestLossOfOneOfManyAttributesKeepsLaterStream`. The second first passed without the fix, because nothing made the host review its streams.
