# The block of a name stopped the services that v0.4.0 routers host

**Found by** a model reviewing the fix of [blocks at a stale controller](block-at-stale-controller.md), before its release.

**How it showed.** One controller of a v0.4.0 cluster was upgraded, quorum was lost, and an admin blocked one device. Every other device lost its
streams to a service with a `Terminator`, and the service was still offline after quorum had returned.

**Cause.** The block of a name had `identity_id` 0. That is also the host ID of a terminator that a router hosts, so a v0.4.0 router withdrew them all.

**Fix.** It has the ID 2^32-1. A v0.4.0 router carries such a block without effect, and a v0.4.0 controller refuses it as that of an absent identity.

**Rejected.** Changing only what routers receive is not enough, because a v0.4.0 controller passes the signed ID on to its routers.

**Test.** `TestNoBlockHasTheHostIDOfARouter`.

**Cost.** A router drops the block of a name when a v0.4.0 controller refuses it. Upgraded controllers still enforce and commit it, and the block of the ID is unaffected.
