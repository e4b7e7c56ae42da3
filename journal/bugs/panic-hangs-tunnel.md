# A panic hung the tunnel instead of ending it

**Found by.** A model reviewing the fixes of `tunnel`, with a mock. No input is known that causes such a panic.

**Symptom.** After a panic in the goroutine that maintains routes and resolver settings, the process printed nothing and stayed. It followed no further change, and its unit did not restart it.

**Cause.** That goroutine deferred its cleanup, which runs before a panic ends the process. `Close` waited for the mutex that the goroutine held, and `WaitForConnections` for connections that nothing had canceled.

**Fix.** The cleanup follows the loop as ordinary calls, so a panic ends the process like any other crash. No other goroutine of the package defers a call that takes a mutex which it may still hold.

**Rejected.** A deferred unlock: the wait for connections would still hang.

**Test.** `TestPanicInMaintenanceEndsProcess`.

**Cost.** None.
