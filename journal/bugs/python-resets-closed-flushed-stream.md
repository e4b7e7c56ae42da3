# The exit and the collector reset a closed and flushed Python connection

**Found by** a tester (a model), with real processes.

**How it showed.** The program flushed a file of `makefile`, left it open and closed the connection. The server read 122,880 of 300,000 bytes and a reset if a pool's thread had written, or if the file was in a reference cycle. Both were regressions.

**Cause.** `close` decided only once whether another writer was alive. The collector's finalizer took every open output file for an unflushed one.

**Fix.** The exit decides again after the interpreter has joined the threads. A connection records which files are unflushed. A file inside the program's own `io` wrapper always counts as unflushed.

**Test.** `TestBindingForPythonMatchesSocket`: `return_after_close_beside_idle_pool` and `collect_after_close_before_writer`.
