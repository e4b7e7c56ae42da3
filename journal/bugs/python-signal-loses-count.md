# A signal handler's exception dropped received bytes, or repeated sent ones

**Found by** a tester (a model), with real processes.

**How it showed.** An alarm during `recv` gave `second;` in place of `first;second;`, and a clean EOF. A buffered file sent one record twice.

**Cause.** The interpreter runs a pending handler right after a C call returns, before the count is stored. The call blocked for up to 0.2 s, so the interval was long.

**Fix.** The main thread waits without transferring (`holdfast_wait_readable`, `holdfast_wait_writable`). An iterator then makes the call and a `for` statement takes its result, so the interpreter has no point at which to run a handler until the caller has the count. `accept` keeps a connection that it could not return.

**Test.** `TestBindingForPythonMatchesSocket`, the scenarios that end in `_with_signals`, and `test_signals_lose_no_accepted_connection`.

**Remaining.** Python 3.10 also runs handlers when a Python function returns to its caller. That point is in the program's own frame, as it is for a socket's `recv`.
