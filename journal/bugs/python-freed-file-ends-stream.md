# Python gave EOF when an exception freed an output file

**Found by** a tester (a model), with real processes.

**Symptom.** A function held the output file of a closed connection in a local variable. After SIGTERM, `sys.exit` or an exception in a thread, the server read 3 of 10 records and EOF.

**Cause.** The file's finalizer closes it, and that counted as the program's own close.

**Fix.** The finalizer of a file in mid-stream resets the stream, unless one of the calls that were running at the connection's close has just returned, or the function that wrote last is the one that drops the file.
An exception's traceback keeps the variables until the caller has left that call. The finalizer of a program's own wrapper shows by its call of `_dealloc_warn`.

**Not built.** A reset at every such finalizer is simpler, but a function that writes and returns works on a socket, and would lose its data.

**Test.** The five scenarios with `local_` in their name in `TestBindingForPythonMatchesSocket`.
