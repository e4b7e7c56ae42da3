# A host admitted UDP flows to a target that it knew to be unreachable

**Found by** a model that measured [the handoff](../udp-evidence.md): 290 of 1,200 flows were lost.

**Cause.** The host refuses a flow, and admits the caller's next one within a second as the repetition of a client with no other host. A busy client sent it new flows meanwhile. The host also admitted every flow beyond 64 refusals.

**Fix.** The client knows whether it has another host. For 3 s after such a refusal its flows to that destination take this host last. The host refuses the rest of a burst too. A flag in the open would be exact, but a segment has no free flag.

On real processes, with one dead target of two and 100 flows a second, 151 of 600 flows were lost before, and 1 after.

**Limit.** Only a datagram can show that a server is unreachable, so the flows of the first round trip are lost, and again once a minute, as they are without the overlay. Older clients, and processes that share an identity, can still be taken for a repetition.

**Test.** `TestFlowsAvoidHostWithUnreachableTarget` and `TestBurstOfFlowsToUnreachableTargetIsHandedOff`.
