# A router that crashed could forget a denial

**Found by** a model reading the documented limits.

**How it showed.** A router saves its feed at 8 KiB a second, so a large one could be minutes behind at a crash. With only a controller that had missed the edit left, the router allowed the access again.
An ingress also forgot a refusal that it had only from an egress, and then opened a circuit through the host's other router.

**Fix.** The names of the losses that the saved feed lacks go to a small file at once. A restart treats them as announced. The ingress saves the refusals that its replica has not explained by the next heartbeat.

**Tests.** `TestLossSurvivesCrashBeforeFeedIsSaved` and `TestRestartedIngressKeepsEgressRefusal`.

**Cost.** One more small write after each loss, at most ten a second. After such a crash the router may refuse a superset of what the edit removed, until an informed controller answers.

**Left.** A crash within the write itself, or within 1 s of a refusal. Enforcement does not wait for the disk.
A write ahead would not close that window. A crash before the write ends leaves the same disk in either order, and a router that waits for its disk allows the access meanwhile, or for good if the disk has stalled.
`TestKnownIssueCrashBeforeLossIsSavedForgetsIt` shows it.
