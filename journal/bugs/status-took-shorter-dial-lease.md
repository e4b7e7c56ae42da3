# Status said that new circuits had stopped while a survivor served them

**Found by:** A model testing the operator's diagnostics.

**How it showed:** One survivor had lost the leader 18 s before the other. Once its lease had ended, `cluster status` said "New circuits: STOPPED" in 12 of 20 calls, while every dial worked.

**Cause:** Among views of one index, the client took that with the longest login lease. Both were 0, so the order of the answers decided.

**Fix:** The dial lease breaks that tie.

**Test:** `TestStatusTakesLongestDialLeaseAfterLoginsStop`.

**Cost:** None.
