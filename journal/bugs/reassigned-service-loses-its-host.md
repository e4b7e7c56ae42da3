Superseded by [the offline conversion](../offline-conversion.md).

# A recreated service lost its host at the end of the upgrade

**Found by** a model reviewing the [reassignment of service IDs](upgrade-renumbers-services.md), with real processes. No release had it.

**How it showed.** v0.4.0 had dropped a write that created one service, and 42 more were created later. When the last controller was upgraded, the first of those had no terminator, and its host was not told.

**Cause.** The first transactions were the largest, so that service shared one with the restored service. The members of v0.4.0 refused it, and the host bound again through one of them, under an ID that no upgraded controller knows.

**Fix.** The transactions start with one service each, and grow after the first 32, which is where the services of the restored write are.

**Rejected.** With one service in every transaction, a policy that names thousands would be logged thousands of times, and v0.4.0 would write a snapshot that lacks the dropped write.
In descending order, v0.4.0 would refuse the last transaction, and give the next new service another ID.

**What remains.** v0.4.0 still refuses the transaction of a service that shares it with a later restored one, or whose policy names a restored object. Restart the hosts of such a service after the last controller.

**Tests.** `TestRestoredServiceSharesNoReassignmentWithLaterOnes`. `TestKnownIssueOldMemberRefusesReassignmentThatNamesRestoredObject` shows what remains.

**Cost.** None. The number of transactions is about the same.
