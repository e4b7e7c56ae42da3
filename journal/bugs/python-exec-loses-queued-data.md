# Python's `exec` discarded the data of a closed connection

**Found by** a tester (a model): after `close` and `os.execv` the server got nothing, and no message said so.

**Cause.** The library's threads end with the old program, and only `os._exit` waited for them.

**Fix.** `os.execv` and `os.execve` wait in the same way if their file is executable. That wait closes the clients, so an `exec` that fails for another reason leaves the program without them.

**Test.** The scenario `close_before_exec` of `TestBindingForPythonMatchesSocket`.
