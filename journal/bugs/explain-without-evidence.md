# `explain` said "Can connect", and every dial failed

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** With all transit routers dead, it showed a path between two sites that could not reach each other. For `udp://HOST:PORT` it passed a Terminator with a TCP target.

**Cause:** A ticket proposes a direct route within a region, and `explain` took that for a path, although routers report no direct link. The protocol was dropped once the service was selected.

**Fix:** Such a route fails the path check with the cause `direct_link_only`, whose verdict states the condition. The host check compares the protocol with each Terminator's target. That left out `holdfast host`, whose target no controller knew: a bind now carries the protocol if the host serves only one.

**Test:** `TestProposedDirectLinkIsNoPath`, `TestDestinationNeedsTargetOfItsProtocol`, `TestExplainChecksProtocolOfHost`.

**Cost:** `connectable` is false even if the direct link works. New field `target_protocol` in binds and presence. The protocol of a host or behind a router of v0.4.0 is not checked.
