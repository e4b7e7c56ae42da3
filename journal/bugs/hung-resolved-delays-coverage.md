# A hung systemd-resolved kept a new subnet in clear

**Found by.** A model testing the connectors under systemd-resolved. v0.4.0 has it too.

**Symptom.** With systemd-resolved paused, a newly covered subnet took the default route for 39 s, and SIGTERM took 30 s.

**Cause.** Each call on the bus waited 5 s under the mutex that a change of the routes needs.

**Fix.** One call waits 2 s. Until its reply arrives, the others fail at once and the last known servers stay. The reply starts a reconcile, which repeats a missed flush of the cache. The same case then took 1.2 s.

**Test.** `TestHungResolvedDelaysNoCoverage`.

**Cost.** A systemd-resolved that needs over 2 s for every call gets no routing domains.
