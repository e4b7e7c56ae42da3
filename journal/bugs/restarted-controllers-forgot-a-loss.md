# Restarted controllers did not tell a router of a loss that it had missed

**Found by** a model reading the limits of the feed.

**Cause.** A snapshot had no history. A router that had missed an edit of an identity got only a gap from the controllers that had loaded one. It then obeyed a survivor from before the edit.

**Fix.** From revision 4, a snapshot names the identities that have lost access in the last 21 to 42 minutes, as at most 1,024 ranges in each of two periods. A router with a gap gets them as opaque losses, and suspects them against earlier answers.

**Rejected.** Suspecting every identity after a gap would refuse all dials beside such a survivor. The changes themselves can have 16 MiB.

**Test.** `TestRestartedControllerNamesLossesBeforeItsSnapshot`.

**Cost.** A merge of those ranges in each write that removes an identity's access. A router with a gap may refuse a superset of what was removed, while it reaches only controllers from before the period's last loss.

**A mistake in that fix.** A member that had loaded a snapshot of revision 3 remembered fewer losses than the others, so their snapshots differed after the activation. `TestOutcomesDependOnlyOnTheLog` and `TestRecordLog` showed it. The activation now clears the list.
