# `Shutdown` succeeded and discarded the data of connections that were not closed

**Found by** a tester (a model), with real processes and no fault.

**How it showed.** After `Write` and `CloseWrite`, `Shutdown` returned nil in 6 ms. A server behind `host` that began to read after 3 s got about 120,000 of 2,000,000 bytes, and a reset.

**Cause.** Only `Close` made a stream count, both for the wait and for the report. `Shutdown` also took its result before it reset the other streams. So it missed three losses: of a half-closed stream, of an open one, and of one that was reset earlier and never closed.

**Fix.** `Shutdown` first closes every half-closed stream, dialed or accepted, with or without a circuit. Each accepted stream counts its loss when it ends. Until `Close`, an `Abort` or an error from `Read` or `Write` takes that back. The result is read after the last reset, in the same step.

**Rejected.** Waiting only for the acknowledgment of the half-close: the reset that follows lets a server's machine discard unread data. Excusing an open stream whose data is acknowledged: a relay acknowledges data that it has yet to pass on.

**Tests.** `TestShutdownDeliversHalfClosedConnection`, `TestShutdownReportsDataOfOpenConnection`, `TestCheckShutdownReportsEachUnreportedLoss`.

**Cost.** `Shutdown` fails with `ErrOutcomeUnknown` if a connection that was written to is still open, even an idle one in a pool.
