# A busy host dropped the response that preceded a server's reset

**Found by** a tester (a model) of the HTTP proxy.

**Symptom.** A server answered an upload with 413 and closed. With three downloads on the same host, 26 of 60 requests got 502.

**Cause.** The pipe aborted the stream as soon as it read the reset. That discarded the response, which was still queued behind the downloads.

**Fix.** The pipe first waits up to `drainTimeout` until the stream's peer has acknowledged the data. A short reply's acknowledgment may be deferred for 8 s, so `RequestFlush` asks for it. All 60 requests now get 413.

**Cost.** A reset that follows unacknowledged data comes a round trip later, and up to 2 s later if the peer takes no data. After those 2 s the data is still discarded, and the peer reads the reset.

**Test.** `TestResetFollowsQueuedDataWithinDrainTimeout` and `TestRequestFlushEndsDeferralOfAcknowledgment`.
