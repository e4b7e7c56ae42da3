# A delay of 2 s dropped the response that preceded a server's reset

**Found by** a model, as the limit of [the first fix](reset-overtakes-refusal.md).

**Symptom.** If a 413 could not reach the client within 2 s, as during a failover, the client read only the reset, and `proxy --http` answered 502.

**Cause.** The timeout exists for a peer that is blocked in a write and so never reads. It also applied to data that needed no read.

**Fix.** Up to 64 KiB that lie within the peer's window now wait for as long as the stream lives.

**Limit.** More data, or data beyond the window, is still dropped after 2 s. Plain TCP drops it at once: a client that was not yet reading got 128,000 of 1,048,576 bytes before the reset.

**Test.** `TestResetAwaitsRefusalThatOnlyTheNetworkDelays`.
