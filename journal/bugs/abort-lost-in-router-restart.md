# An abort during a router's restart never reached the server

**Found by** a tester (a model), with real processes.

**How it showed.** A service had `resume_timeout_ms: 900000`. A program reset its connection to `proxy` while the proxy's router restarted. The server's connection was still open after 71 s.

**Cause.** A client sent its reset once, or not at all without a circuit, and forgot the stream. The host took the stream for suspended. A reset was lost in the same way on a connection that had failed unnoticed.

**Fix.** An aborted stream hands its circuit to a successor, of which every segment is the reset. The successor is an ordinary stream to the dialer, so it resumes, probes and gives up with no timer of its own. It ends at the host's answer.
A host now also answers a repeated reset. With an earlier release as host, a successor whose first answer was lost goes on until it times out or the host has forgotten the stream.

**Limits.** An abort on an answered circuit of a service with the default timeout has no successor, so that clients that give up under overload release their circuits at once. If the ingress fails at that moment, the host resets the stream within 50 s.
A client that exits, or that gives up on an unreachable host, still looks like one that sleeps.

**Tests.** `TestAbortReachesHostAfterOutage`, `TestAbortIsRepeatedOnlyWhileStreamCouldResume`.

**Cost.** With `resume_timeout_ms`, an abort holds its circuit for one more round trip.
