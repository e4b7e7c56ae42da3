# After a timeout, `readline` returned only the tail of a line

**Found by** a tester (a model), with real processes.

**How it showed.** `1250` read as `50`, with no error.

**Cause.** `io.BufferedReader` and `io.TextIOWrapper` drop a partial line when the raw file raises. A socket's file refuses every later read, and this one did not.

**Fix.** A buffered binary file has its own reader, which removes bytes only as it returns them. A text file fails after any exception. `read1` and an unbuffered file, which other files wrap, fail after a timeout.

**Test.** `TestBindingForPythonMatchesSocket`: `echo_readline_with_timeouts` and `refuse_text_after_timeout`.
