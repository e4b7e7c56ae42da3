# A half-close after a partial write gave a clean EOF

**Found by** a tester (a model), with real processes.

**How it showed.** After `sendall` timed out, `shutdown(SHUT_WR)` gave the server 2 of 64 MiB and EOF.

**Cause.** Only `Close` looked for an incomplete write. A later small write also cleared that state.

**Fix.** Both go through `endOutput`. A write stays incomplete until as many bytes as it lacks have followed. A buffered file's writes count too.

**Test.** `test_shutdown_after_a_partial_sendall_is_no_eof`.
