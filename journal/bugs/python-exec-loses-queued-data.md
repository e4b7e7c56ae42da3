# Python's `exec` discarded the data of a closed connection

**Found by** a tester (a model): after `close` and `os.execv` the server got nothing, and no message said so.

**Cause.** The library's threads end with the old program, and only `os._exit` waited for them.

**Fix.** `os.execv` and `os.execve` wait in the same way if their file is executable. That wait closes the clients, so an `exec` that fails for another reason leaves the program without them.

**Test.** The scenario `close_before_exec` of `TestBindingForPythonMatchesSocket`.

A tester (a model) then found that an executable text file with no `#!` line, which fails with `ENOEXEC`, reset every stream. The binding no longer waits before such a file. Test: the scenario `continue_after_exec_of_text_file`.
A corrupt binary or a missing interpreter still leaves the program without its clients.
