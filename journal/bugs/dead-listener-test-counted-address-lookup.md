# A test counted a lookup of addresses as traffic toward a dead listener

**Found by** a model that ran the simulation with other seeds. `HOLDFAST_SEED=6` failed `TestNothingIsSentTowardDeadListener` with one device request, or five with no controller.

**Cause.** The test was wrong. It allowed no request of any device for 12 s. The trace shows that all were one directory lookup of the surviving host, and its repetitions with backoff.
That lookup is due at a random time up to 32 s after the directory changes, which it does as the test's routers start. It goes to the host's own router.

**Fix.** The test allows exactly the directory lookups that the surviving host has sent. Any other request, and any request of a client, still fails it.
