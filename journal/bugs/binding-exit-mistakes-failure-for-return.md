# The exit took two kinds of failure for a return of the main program

**Found by** a tester (a model), with real processes.

**How it showed.** The server read a part of a stream and EOF if a signal handler called `sys.exit` while Python joined a thread that had yet to write, or if Java's `main` threw and another thread called `System.exit(0)`.

**Cause.** Python looked only at the main frame, which had returned. Java took an ended main thread and status 0 for a return.

**Fix.** Python also requires that no non-daemon thread is left. Java chains a handler to the main thread's `UncaughtExceptionHandler`. A program that replaces that handler later still hides the failure. Refusing EOF after every `System.exit` would close that case, but reset complete streams.

**Test.** `TestBindingForPythonMatchesSocket`: `exit_during_join_of_threads`. `TestBindingForJavaMatchesSocket`: `raise_before_exit_of_worker`, `return_before_exit_of_worker`. `TestBindingKnownIssueExitGivesEOFToUnfinishedStream` shows the open case.
