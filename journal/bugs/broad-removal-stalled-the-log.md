# The deletion of a broad policy stopped all writes for 18 seconds

**Found by** a model reviewing [the search with bitsets](denials-are-truncated.md), which caused it.

**Symptom.** With 4,000 sites of 10 services each, the deletion got `OUTCOME_UNKNOWN` after 15 s, and writes resumed after 18.6 s. It had taken 2.6 s.

**Cause.** The bound rose from 1 to 16 million pairs of classes, and each site's lost services were expanded and sorted: 160 million IDs. The tests had one service in each class.

**Fix.** A dense list is sorted through a bitmap, in reused memory. The expansion also ends at the 2 MiB of sets that routers are sent. The deletion then took 2.2 s of processor time, and 2.4 s with the old bound.

**Tests.** `TestSearchBuildsNoSetThatIsNeverReturned` fails without the second part. `TestSortIndexesSortsSparseAndDenseLists` checks the sort. No test measures the time, which a busy machine would make unreliable.

**Cost.** None.
