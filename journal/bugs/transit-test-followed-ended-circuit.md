# Four tests could follow a circuit that had ended

**Found by** CI, where `TestPingShowsPathAndDrainAvoidsRouter` failed, and traced by a model reviewing the failure.

**Cause.** The test was wrong. `waitForTransitCircuit` took the only listed circuit for the stream's. Routers report every 400 ms, so the list could
still hold the ended circuit of the readiness check, and not yet the stream's.

**Fix.** The helper reads how many circuits the ingress has opened, and accepts only the last. Every earlier condition, limit and workload stays.
Waiting for an empty list first was rejected, because the list is also empty before the first report.
