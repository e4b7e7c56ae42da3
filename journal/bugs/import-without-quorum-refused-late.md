# Without quorum a large `import` was refused after 4 s

**Found by** a tester (a model). It was a regression of [the check of every batch](import-commits-part-of-refused-file.md).

**Cause.** The dry runs of 300,000 rows need no quorum, and preceded the first write. Another tester found that a controller which was cut off could answer them, so 5,000 rows of a refused file committed.

**Fix.** One linearizable read precedes them. Its index also keeps a lagging controller from judging them. With two controllers cut off, none of 12 refused files was then imported in part.

**Test.** `TestLargeImportWithoutQuorumSendsNoBatch`.
