# One idle socket kept a dead server online

**Found by** a model testing the SDK, `proxy` and `host`. The service was online 100 s after its server had exited.

**Cause.** The health check is skipped while a connection is open, and that included those which only the client kept.

**Fix.** A connection stops counting at the server's EOF.

**Test.** `TestConnectionThatServerClosedDoesNotSkipHealthCheck`.

**Cost.** A busy server that half-closes its only connection and refuses others is withdrawn until it accepts again.
