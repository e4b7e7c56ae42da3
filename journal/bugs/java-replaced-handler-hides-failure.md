# Java missed an exception of `main` after its handler was replaced

**Found by** a model that fixed the exit of the bindings.

**Symptom.** `main` wrote, replaced its `UncaughtExceptionHandler`, wrote more and threw. Another thread called `System.exit(0)`, and the peer read EOF.

**Cause.** The binding chained its handler only at a connection's first write.

**Fix.** It does so at each write.

**Limit.** A replacement after the last write cannot be seen: the JVM tells only that handler of the exception, and clears it before any other thread can know that `main` has ended.
The only sound rule left is to reset at every `System.exit` that follows the end of `main`. That was rejected, because it takes the EOF, and behind a slow server the data, from each program whose `main` returns and whose worker then exits.
In the remaining case the peer gets every written byte and EOF, as from a socket.

**Test.** The scenarios `replace_handler_between_writes` and `replace_handler_after_writes` of `TestBindingForJavaMatchesSocket`.

A handler that is replaced after the last write still gives EOF to a cut stream. `TestBindingKnownIssueExceptionGivesEOFToUnfinishedStream` shows it.
