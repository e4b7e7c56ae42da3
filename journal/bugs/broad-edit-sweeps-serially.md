# The edit of one busy service could miss the 2 s bound on revocation

**Found by** a model reading the measurements of circuit records.

**How it showed.** Only in a benchmark. Checking 2 million circuits of 300,000 identities took 0.89 s of one processor, which makes 4.4 s for the 10 million of the sizing table.

**Cause.** A sweep used several processors only if the change named everything. A change that named one service or router ran on one, however many circuits that had.

**Fix.** Any sweep that has run for 250 ms continues on half of the processors. No cluster with 10 million circuits was measured.

**Test.** `TestSlowSweepUsesSeveralGoroutines`.

**Cost.** Such a sweep competes with dials for a shorter time, on more processors.
