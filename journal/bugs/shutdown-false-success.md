# `Shutdown` succeeded without delivery

**Found by** a model testing the SDK, `proxy` and `host`. `Shutdown` returned nil after the host had closed with 9,464 bytes unsent, and after a reset that preceded the call.

**Cause.** A stream whose peer closed counted as complete, and losses were recorded only while `Shutdown` waited.

**Fix.** Each closed stream that ends with undelivered data is counted, whichever of close and end comes first. `Err` and `Done` report it too. A stream is exempt if the program aborted it or got its error from `Read` or `Write`.

**Test.** `TestCheckShutdownReportsEachUnreportedLoss`.

**Cost.** `Shutdown` of a long-lived client can report a loss from long ago. `host` logs it and still exits with 0.
