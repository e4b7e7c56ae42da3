# The exit reset a closed Python connection whose file was still open

**Found by** a tester (a model), with real processes.

**How it showed.** After `with client.dial(...)` and `sys.exit(0)`, with a reader of `makefile` still referenced, the server read 122,880 of 300,000 bytes and a reset. It was a regression.

**Cause.** The exit hook and the client's `with` block asked only whether the main program had returned, and ignored the close that the file had delayed. The collector did the same.

**Fix.** A connection records that it was closed and not written to since. All three honor that.

**Test.** `TestBindingForPythonMatchesSocket`: `exit_after_close_before_files`, `exit_in_client_after_close_before_files`, `collect_after_close_before_reader`, and `exit_after_write_that_follows_close` for the opposite case.
