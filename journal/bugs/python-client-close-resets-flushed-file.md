# Closing a Python client reset a stream that another thread had flushed

**Found by** a tester (a model), with real processes.

**How it showed.** A worker wrote and flushed 300,000 bytes through `makefile`. After the main thread had closed the client, the server read 122,880 bytes and a reset. It was a regression.

**Cause.** To avoid waiting for a thread that is blocked in a file, the close gave up on every open file of another thread.

**Fix.** It flushes the file, unless another live thread has written and a raw write is in progress or has failed.

**Test.** `TestBindingForPythonMatchesSocket`: `close_client_with_file_of_worker`.
