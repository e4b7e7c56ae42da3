# `explain` said "Can connect", and every dial failed

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** With all transit routers dead, it showed a path between two sites that could not reach each other. For `udp://HOST:PORT` it passed a Terminator with a TCP target.

**Cause:** A ticket proposes a direct route within a region, and `explain` took that for a path, although routers report no direct link. The protocol was dropped once the service was selected.

**Fix:** Such a route fails the path check with the cause `direct_link_only`, whose verdict states the condition. The host check compares the protocol with each Terminator's target.

**Test:** `TestProposedDirectLinkIsNoPath`, `TestDestinationNeedsTargetOfItsProtocol`.

**Cost:** `connectable` is false even if the direct link works. A controller does not know the target of `holdfast host`, so its protocol is not checked.
