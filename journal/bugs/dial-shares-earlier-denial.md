# A dial after its grant got the denial of an earlier dial

**Found by** a model checking a record of clients' requests against the promises.

**How it showed.** With no fault and a round trip of 250 ms, 10 of 10 dials that started after their grant was acknowledged failed with `PERMISSION_DENIED`. An earlier dial was still waiting for its answer.

**Cause.** Calls share requests, and a denial ended every call that waited, also one that had started after the request was sent.
The device did so for resolves, logins, lookups, directory fetches and the deferred refusal of its last router. The ingress did so for the misses of its cache.

**Fix.** A denial ends only the calls that preceded its request. The others share the next one. A success is still shared by all.

**Tests.** `TestCallAfterGrantSharesNoEarlierDenial` and `TestLaterResolveSharesNoDenial` both failed before.

**Cost.** A denied call that overlaps another takes one more round trip, and up to 300 ms of backoff.
