# The exit gave a clean EOF to streams that the program had not finished

**Found by** a tester (a model), with real processes.

**How it showed.** A Java host that finished its responses in a shutdown hook delivered 5 of 20 lines and EOF. Python's `logging` lost its last 5 of 15 records in its `atexit` function.

**Cause.** Each binding closed every connection cleanly in its own exit hook. Java's ran beside the program's hooks, and Python's before the earlier ones.

**Fix.** The library has the one exit hook, which follows all of those. It resets what the program has not finished, after delivering its data. See [the decision](../end-of-a-stream-in-bindings.md).

**Test.** `TestBindingForPythonMatchesSocket`, `TestBindingForJavaMatchesSocket` and `TestBindingForCMatchesSocket`: `write_in_atexit`, `finish_in_shutdown_hook`, and each scenario that expects a reset.
