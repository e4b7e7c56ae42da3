# The audit after a bind stalled a busy host

**Found by** [a fire at full size](../fires-at-full-size.md). Two seconds after its router's death, as that router returned, the streams of the busiest host stalled for up to 3 s on their other route.

**Cause,** from reading. After a bind the host listed all of its roughly 300,000 streams as fast as its timers ran, which takes half of its lock.

**Fix.** It lists 40,000 a second. **Cost:** a restarted router judges the last stream of such a host 7 s later.

**Test.** `TestAuditAfterBindListsEveryStreamAtBoundedRate`.
