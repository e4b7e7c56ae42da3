# Python lost the data in a wrapper or in a collected file

**Found by** a tester (a model) of the bindings, and the last case by another.

**Symptom.** A program closed its connection while an output file was open. If the collector found that file unflushed, or `sys.exit` found text in the program's own `io.TextIOWrapper`, the server read 122,880 of 300,100 bytes and a reset. That was a regression of the rule for the exit.
If the wrapper was never finalized, or an exception left the client's `with` block, the server read EOF without the text. A wrapper around an unbuffered file lost whatever a short write had left over, and so did `pickle.dump`: 262,153 bytes of 32 MiB arrived, and EOF.

**Cause.** The binding guessed whether a buffer held data, and could not reach the program's own. The collector finalizes a cycle in any order, and ran the connection's finalizer first. `io.TextIOWrapper` ignores the count of a write.

**Fix.** The binding flushes where it guessed, and the set of unflushed files is gone.

- `gc.get_referrers` finds the wrappers of a file whose `writable` was called. The close of the connection, that of the client, and the exit flush them. The flush at the close separates earlier text from a later write, which is in mid-stream.
- A connection stays reachable while it has a file. An output file in a cycle is closed after the collection, the outermost layer first.
- `os._exit` flushes the files of closed connections, and a flush no longer counts as a write.
- With no timeout an unbuffered file writes everything, as a socket does.

**Not built.** A permanent `gc.callbacks` entry would swallow the exceptions of signal handlers. A hook on `closed`, which a wrapper reads at each write, cannot tell a write from a flush.

**Cost.** One scan of the heap for each connection that is closed before such a wrapper, and that close can block in the flush.

**Test.** 11 more scenarios of `TestBindingForPythonMatchesSocket`, and `test_unbuffered_file_writes_everything` in `check_binding.py`.

## Two more cases, found by a tester (a model)

- After `writable()`, an unbuffered file took any `memoryview` for that of an `io.BufferedWriter`, and wrote 262,144 bytes of 4 MiB. Only that writer's view has no `obj`, which is now the condition. Test: `test_unbuffered_file_writes_whole_memoryview_after_writable`.
- The fix above counted no write to a text file's `buffer` as new data, so an exception after one gave EOF. Now only the text file's own flush is exempt. Test: the scenario `raise_after_late_write_to_text_buffer`.
