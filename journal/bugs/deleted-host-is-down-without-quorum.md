# A deleted host counted as down once quorum was lost

**Found by** a tester (a model), with real processes.

**How it showed.** `cluster status` said "a host of 1 service is down", and advised deleting a terminator that was already deleted.

**Cause.** Every new bind is remembered for an hour, in case it gets no record. Without quorum, each of those counted as a host that lacks one.

**Fix.** Only a bind from 3 s before the last proof of quorum, or later, can lack a record.

**Test.** `TestDeletedHostIsNotDownWithoutQuorum`.
