# Queued datagrams exceeded the memory limit

**Found by** a model testing the SDK and the connectors. With a paused router, the heap grew by 13.8 MB under a limit of 1 MiB.

**Cause.** No window bounds datagrams, and the queue of a router connection had a fixed limit.

**Fix.** A connection drops datagrams while its queue holds more than a quarter of the memory limit.

**Test.** `TestQueuedDatagramsStayWithinMemoryLimit`.

**Cost.** Under a small limit, a burst of datagrams is dropped sooner. The queue is bounded by the limit, and is not subtracted from the streams' budget.
