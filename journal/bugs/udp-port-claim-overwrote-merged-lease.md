# A claim of a UDP port overwrote another host's lease

**Found by** a model that ran `TestNamespacePortsOutlastTheirHolder` under random pauses. It failed in 1 of 36 runs.

**Symptom.** After the holder of a network namespace's table had exited, a new host kept a port that an earlier host had leased, so a late reply could reach the wrong caller.

**Cause.** Records need no lock because only the process that has bound a port writes them. The merge of two tables broke that rule: it wrote records of any port, and a claim between its own read and write then overwrote one.
With 10 ms of sleep at that point, the two tests of the merge failed in 58 of 120 runs.

**Fix.** Merged leases go to a second half of the table, which claims only read. The same experiment then had no failure in 120 runs.

**Rejected.** A lock would let any local user who holds the table block the hosts. Making the test wait without claims would have hidden the race.

**Cost.** One more read for each claim, and a merge scans 32 MiB of sparse memory in place of 16. No release had this table.

**What remains.** Two processes that merge different leases of one port at the same instant may leave only one of them.

**Test.** `TestClaimOverwritesNoMergedLease`.
