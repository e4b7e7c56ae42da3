# Closing a Python generator reset its connection with no report

**Found by** a tester (a model), with real processes.

**How it showed.** A lead from reading, which a test confirmed: a `GeneratorExit` that left `with client.dial(...)` reset the stream, and nothing was printed.

**Cause.** The block warned only for `SystemExit`, and only if no file was open. It relied on a traceback for every other exception.

**Fix.** It warns for both, also if a file delays the close. The reset stays: the interpreter also closes a generator whose consumer has failed in mid-stream.

**Test.** `TestBindingForPythonMatchesSocket`: `close_generator_in_with`.
