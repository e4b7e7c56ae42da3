# The first dial to an unhealthy named host got `REJECTED`

**Found by:** a tester (a model), on real processes.

**Symptom:** `ping --host` got `REJECTED`, 10 s after the controllers knew that the host's target failed its health check. Later dials got the documented `NO_TERMINATOR`.

**Cause:** Nothing announces the health of a named host. The ingress's ticket still led to it, and the caller got the host's own refusal.

**Fix:** The client reports that refusal of a named host as `NO_TERMINATOR`.

**Rejected:** Asking a controller in place of reporting the refusal. With no controller the dial would wait for its timeout.

**Test:** `TestDialToUnhealthyNamedHostGetsNoTerminator`.
