# A forced recovery failed while a survivor's full disk knew a later commit

**Found by** a model testing the log and long uptime.

**Symptom.** `cluster recover` always ended in `survivor "c5" did not supply its log`, although c5 ran. Omitting c5 would have dropped committed writes that only it held.

**Cause.** A survivor told the recovering controller to catch up to its commit index first. But catch-up sends only what is served, and a full disk cannot store the commit index that serving needs.

**Fix.** The survivor names its served index, and the committed entries after it travel with the rest of its Raft log. It does so only if that log holds them.

**Cost.** The report counts those entries as not known to be committed.

**Test.** `TestRecoveryCopiesCommittedEntriesThatAFullDiskCannotServe`. Its first form passed without the fix, because it lacked the second entry behind which the commit index waits.
