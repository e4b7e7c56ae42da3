# A relay could acknowledge data that it had read and not written

**Found by** a tester (a model) of streams, from the code. It was not shown on real processes: the window is microseconds.

**Cause.** An acknowledgment covers all that the relay has read from the overlay. The relay marked data as unwritten only when its write began, and a close on the monitor's goroutine could acknowledge in between.

**Fix.** The read sets that mark, under a lock that the acknowledgment holds from its query on.

**Test.** `TestDataBetweenReadAndWriteIsNotAcknowledged`.

**Cost.** One uncontended lock for each read from the overlay.
