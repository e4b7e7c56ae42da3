# Who ends a stream in the bindings

## Problem

EOF promises a peer that the application has finished. The bindings also gave it from exit hooks, finalizers and `with` blocks that an exception had left, so a response that SIGTERM had cut looked complete.

## What an open connection gets at the exit

| Option | Verdict |
|---|---|
| EOF, as from a kernel | The bug. |
| A reset at once | It discards data whose write has returned. |
| The data, and then a reset, always | Safe, but a script that sends a label and ends without `close` would get a reset. |
| **The same, except for what only the main thread wrote, once the main program has returned** | That program has finished by any reading. Another thread may be between two writes, and `sys.exit(0)` may come from a signal handler. |

Python tells a return from an exception by the last instruction of the main thread's outermost frame, because `atexit` sees no exit status. Java asks whether the main thread has ended without calling its exception handler, and the library checks for status 0.

A connection that Python's collector finds is reset with a warning. Its finalizer cannot tell a function that returned from one that raised. This changes programs that relied on the collector for their EOF.

An explicit `close` of a connection or a client stays clean, also in a `finally` block or Java's try-with-resources: the binding cannot know more than the application says.

## Where the hook runs

Java's hooks run concurrently, and Python's in reverse order of registration, so neither language has a last one. Both end in C's `exit`, so the library's own hook follows them, and serves C programs too.
Python dies of SIGINT after a `KeyboardInterrupt`, which `Py_AtExit` covers, and `os._exit` is wrapped.

## Cost

Each call now changes the signal mask twice, a call that blocks passes through a goroutine, and Python's main thread waits and transfers in separate calls.
Three alternating runs between the main threads of two Python processes, which shared 2 cores of a busy machine with a dev cluster:

| | Before | After |
|---|---|---|
| A read of one buffered byte | 9.2, 10.3, 11.5 µs | 10.8, 9.1, 9.9 µs |
| Median round trip of one byte | 711, 791, 726 µs | 994, 802, 894 µs |
| 100 MiB in reads of 64 KiB | 135, 109, 143 MB/s | 114, 80, 109 MB/s |

C and Java were not measured.
