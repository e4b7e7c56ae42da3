# Streams outlived their deleted or retargeted terminator

**Found by** a tester (a model), with real processes.

**How it showed.** With the client's router cut off, or with the stream suspended, the connection to the old target stayed open although the terminator's own router knew of the edit.

**Cause.** Only the circuit's owner put the terminator into `policy.Check`. The egress skipped the terminators that it hosts, and the ingress's sweep left the terminator out of its question.

**Fix.** Both routers name the terminator and its target. The egress withdraws a hosted terminator as it does a host's, which resets suspended streams too. Its bind has the index of its configuration, so a replica that is behind denies nothing.

**Test.** `TestTerminatorEditEndsStreamsIfEitherEndKnows`.
