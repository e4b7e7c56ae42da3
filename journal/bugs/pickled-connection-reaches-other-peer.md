# A pickled connection wrote to another service

**Found by** a tester (a model), with real processes.

**How it showed.** A spawned worker got a `Connection` as an argument, and its data arrived at the service of the worker's own connection.

**Cause.** The objects could be pickled, and every process numbered its handles from 1.

**Fix.** Pickling and copying raise `TypeError`. Each process starts at a random handle, so C and Java refuse a foreign one too.

**Test.** `TestBindingForPythonMatchesSocket`: `refuse_pickle`.
