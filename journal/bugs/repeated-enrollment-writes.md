# A used token replaced a router's exchange key

**Found by** a model testing access control. The token's creator had been deleted, and the router's services became unreachable.

**Cause.** A request counted as a retry by its public key alone. A retry skipped the check of the creator, also for an enrollment key, and wrote again.

**Fix.** The controller refuses a retry that would change anything or whose creator has lost the authority, and answers any other without a log entry.

**Test.** `TestRepeatedEnrollmentChangesNothingAndNeedsItsCreator`.

**Cost.** None.
