# A following `audit` missed events without a warning

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** After `cluster add`, a running `audit` lacked 10 to 17 of 61 writes. With `--limit 10` and one controller unreachable at the start, it printed 10 of that controller's 100 later events. By reading, a resumed stream was never told of a deleted period.

**Cause:** The set of streams was fixed at the start. A stream that had not completed its stored events resumed with the original limit. `FindDeletion` returned 0 for every resumption.

**Fix:** The merge polls the members and opens a stream to each new one. A resumption drops the limit, and starts at the cluster time of the command's start: an age would miss the time that the new connection takes. A deletion is reported if it may reach past the resumed sequence.

**Test:** `TestFollowedAuditReadsEveryNewEventOfUnknownMember`, `TestResumedQueryFindsDeletion`.

**Cost:** One status request to each controller every 2 s for each following command. New field `AuditBatch.time_ms`.
