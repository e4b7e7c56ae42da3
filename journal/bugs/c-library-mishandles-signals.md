# A plain `signal()` corrupted memory, a blocked SIGTERM killed, and a forked child hung

**Found by** a tester (a model), with real processes.

**How it showed.** A C program with a timer of 1 ms died within 17 s, and so did Python 3.9. A program that read SIGTERM from a `signalfd` was killed by it. The child of `daemon` blocked for ever.

**Cause.** Go code ran on the caller's thread with its signals unblocked, so a handler without `SA_ONSTACK` overflowed a goroutine's stack. The runtime's threads started before `main` with an empty mask, and a child has none of them.

**Fix.** Each function is now C, which checks the process ID and blocks signals around the Go code. The runtime's threads start with signals blocked, through the linker's `--wrap=pthread_create`. The wheel requires Python 3.10.

**Test.** `TestBindingForCMatchesSocket`: `echo_with_signals`, `wait_for_blocked_signals`, `handle_signal_during_read` and `fork_in_mid_stream`.

**Why a mask alone is not enough.** A program that waits in a call with every signal blocked on every thread cannot be stopped by Ctrl-C. So a goroutine does the waiting part, and the caller waits on a semaphore in C with its own mask.
The runtime also unblocks SIGCHLD, SIGPROF and SIGRTMIN on each thread that it first runs on. A pending SIGURG arrives at that same moment, and its handler blocks them again.
