# Calls of the bindings blocked where a socket's return

**Found by** a tester (a model), with real processes.

**How it showed.** `shutdown(SHUT_RDWR)` and `shutdownInput` left a reader blocked. One idle read for each processor stopped every virtual thread. `available` was always 0. `holdfast_shutdown` with a closed cancellation closed nothing.

**Cause.** The library could neither end a read, nor wait without reading, nor count unread bytes. A closed cancellation returned before the call began.

**Fix.** It has `holdfast_close_read`, the two waits and `holdfast_get_readable_size`. A virtual thread transfers without blocking, and lets a platform thread wait. The cancellation of `holdfast_shutdown` ends only its wait.

**Test.** `stop_reader_by_shutdown` of `TestBindingForPythonMatchesSocket` and `TestBindingForJavaMatchesSocket`, which uses virtual threads from Java 21 on; `echo_when_available`; `cancel_shutdown` of `TestBindingForCMatchesSocket`.
