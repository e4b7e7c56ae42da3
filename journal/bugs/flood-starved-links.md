# Busy devices starved an ingress's links

**Found by** a model that reviewed the release under load.

**Symptom.** With no fault, 2,000 busy devices got 2% of their data through, and others waited 10 s.

**Cause.** The reader of a link or a controller had the share of one device, at the router's lock and at the processor.

**Fix.** [The order of a router's input](../router-input-order.md). The longest pause of an established stream was 739 ms in one run. In a tester's flood, a revocation took effect within 0.3 s.

**Tests.** `TestOneReaderOfGroupWaitsForLock`, `read_slots_test.go`.
