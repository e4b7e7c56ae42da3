# Early data ignored the memory limit

**Found by** a model testing the SDK, `proxy` and `host`. 400 dials held 76 MiB under a limit of 4 MiB.

**Cause.** A new stream queued all of its early data without asking the budget.

**Fix.** It queues what `Write` would, and `DialEarly` writes the rest after the acceptance. Waiting for room before the dial was rejected: under a small limit there would never be any. Truncating for every caller of the endpoint failed its simulation, which does not write the rest, so the SDK asks for it.

**Test.** `TestEarlyDataStaysWithinMemoryLimit`.

**Cost.** When memory is short, `DialEarly` waits for the host to read, and ends in `ErrOutcomeUnknown` if its context ends first.
