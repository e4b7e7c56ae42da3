# Python gave EOF when an exception freed an output file

**Found by** a tester (a model), with real processes.

**Symptom.** A function held the output file of a closed connection in a local variable. After SIGTERM, `sys.exit` or an exception in a thread, the server read 3 of 10 records and EOF.

**Cause.** The file's finalizer closes it, and that counted as the program's own close.

**Fix.** The finalizer of a file in mid-stream resets the stream, unless one of the calls that were running at the connection's close has just returned, or the function that wrote last is the one that drops the file.
An exception's traceback keeps the variables until the caller has left that call. The finalizer of a program's own wrapper shows by its call of `_dealloc_warn`.

**Not built.** A reset at every such finalizer is simpler, but a function that writes and returns works on a socket, and would lose its data.

**Test.** The five scenarios with `local_` in their name in `TestBindingForPythonMatchesSocket`.

## The first fix reset finished uploads

A tester (a model) found that a loop of `json.dump(value, file)` had 2 of 3 uploads reset. The binding recorded only the innermost frame of a write, which was the library's.
It now records the whole stack. A drop is normal at the return of any of those calls, or in a function between the writer and the innermost one that was also running at the close, unless that function is leaving an exception handler.
Accepting every function of the stack would give EOF when a thread pool drops the exception of a task that opened the file. `TestBindingForPythonTellsFinishedFileFromAbandonedFile` has both kinds.

**Open.** A function written in C, such as `pickle.dump`, frees a temporary argument at the same instruction whether it returns or raises, and the interpreter hides the pending exception from finalizers.
That stream ends with EOF, because a reset would also hit every finished upload. `TestBindingKnownIssueExceptionGivesEOFToUnfinishedStream` shows it.
