# `Shutdown` dropped the last acknowledgment

**Found by** a model testing the SDK, `proxy` and `host`. Of one-shot clients that had read everything, 1 to 2% left their host with `CIRCUIT_LOST`.

**Cause.** Another goroutine flushed the router connections, and the process exited first.

**Fix.** `Shutdown` waits, within its context, until those connections have closed.

**Test.** `TestShutdownFlushesItsRouterConnections`.

**Cost.** Up to 1 s more in `Shutdown` if a router is silent.
