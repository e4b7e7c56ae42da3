# Without quorum a large `import` was refused after 4 s

**Found by** a tester (a model). It was a regression of [the check of every batch](import-commits-part-of-refused-file.md).

**Cause.** The dry runs of 300,000 rows need no quorum, and preceded the first write.

**Fix.** One linearizable read precedes them. Its index also keeps a lagging controller from judging them.

**Test.** `TestLargeImportWithoutQuorumSendsNoBatch`.
