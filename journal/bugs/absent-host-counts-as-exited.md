# A running host counted as exited

**Found by** a model testing the SDK, `proxy` and `host`, a model checking recorded requests under faults, and a model testing failover. Streams were reset 3 s after SIGTERM to the host's router, although they survived SIGKILL, and 11 to 15 s into a pause of the host.

**Cause.** The ingress took `NoListener` from each egress for an exit. An egress also answers so after it has timed the host out, while it stops, and after it has restarted.

**Fix.** `NoListener.has_exited` is set only for a binding whose host closed the listener or the connection. Only that shortens the wait to 3 s. A router that lacks its own terminator is itself the proof.

**Test.** `TestStreamSurvivesOutageOfRunningHost`, `TestStreamSurvivesOrderlyRestartOfHostsRouters`.

**Cost.** A new field, and up to 65,536 remembered bindings at an egress. Behind a v0.4.0 egress an exit takes 15 to 19 s to reset streams.
