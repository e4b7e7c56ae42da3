# An open Python client broke the finalization of the program's own objects

**Found by** a tester (a model), with real processes.

**How it showed.** A script that returned with a client and a `gzip` file open left a truncated archive, with exit code 0. Text in an `io.TextIOWrapper` around `makefile` was lost, and the peer read EOF. It was a regression of [the new exit hook](binding-exit-ends-stream-cleanly.md).

**Cause.** A global of the binding kept the main thread's outermost frame, and so the globals of `__main__`, until the interpreter had cleared the other modules.

**Fix.** Only the registration with `atexit` holds the frame, and it is dropped before the finalization. A file that the finalization closes does not end its connection, because that also happens after an exception. Its flush has a timeout.
A wrapper that the interpreter never finalizes still loses its data before an EOF, as with a socket: the binding cannot see that buffer, and a reset for every open file would break programs that have flushed.

**Test.** `TestBindingForPythonMatchesSocket`: `write_in_finalizer`, `return_with_text_in_wrapper`. `TestBindingKnownIssueExitGivesEOFToUnfinishedStream` shows the open case.
