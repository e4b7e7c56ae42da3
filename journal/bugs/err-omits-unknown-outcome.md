# `Conn.Err` called a delivered request lost

**Found by** a tester (a model), with real processes.

**How it showed.** A host read a whole request and was killed. The client closed the connection after the reset had arrived. `Err` was a plain `ErrReset`, which means a certain loss, while `Shutdown` matched `ErrOutcomeUnknown`.

**Cause.** The stream's failure got its outcome only if the output was closed before the reset. The report for `Shutdown` corrected a copy.

**Fix.** The outcome no longer depends on the close, and the correction is gone. `Read` and `Write` still omit it.

**Test.** `TestFailureIsDefiniteOnlyWithProof` checks `Err` as well as the shutdown.
