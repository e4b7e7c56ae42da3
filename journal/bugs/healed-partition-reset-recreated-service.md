# The end of a partition reset the streams of a recreated service

**Found by** a model checking a record of clients' requests.

**How it showed.** One of a host's two routers reached only a minority while the service was deleted and created again. If anything else was revoked later, the end of the partition reset every stream of the new service, at both routers.

**Cause.** That router held the listener under the deleted service's ID. It withdrew it with the index of the latest revocation, which was above that of the host's bind, so the host took it for a revocation of its present service.

**Fix.** The host remembers under which service ID each router has accepted its bind. The withdrawal of another ID than that of its newest bind only makes it bind there again. A pending block still resets the streams.

**Rejected.** Sending the index of the deletion. A controller's verdict on the old terminator carries its current index too.

**Test.** `TestDeletedServiceResetsNoStreamOfItsSuccessor`.

**Cost.** None known. The fix is in the host, so a host of v0.4.0 does not have it.

## The fix let a revoked host keep its streams

**Found by** a model reviewing the fix, with real processes. No release had this bug.

**How it showed.** The router that had missed the recreation was later the only one of either end to hear that the host had lost `bind`. A stream still carried data 30 s later.

**Cause.** The host took that router's withdrawal for that of the deleted service. The refusal of its next bind there stopped only new streams.

**Fix.** At such a router, a refusal that is newer than the host's binds resets the streams, as the withdrawal would have.

**Test.** `TestHostOfRecreatedServiceIsRevokedThroughOutdatedRouter`.
