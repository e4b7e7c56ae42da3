# `apply --prune` trusted a truncated export whose first comment was gone

**Found by** a model that read the first fix for truncated exports. It was a known issue.

**How it showed.** If an edit removed the `BEGIN` comment, or put anything before it on its line, a truncated export was a valid manifest, and a prune deleted what it lacked.

**Cause.** One line said that the file is an export.

**Fix.** Each document has the comment `# exported`, and a prune requires an `END` line after the last. Without a prune an excerpt still applies.

**Limit.** A tool that drops all comments makes an export a handwritten manifest, which has no end to check. JSON has no such gap.

**Cost.** 11 bytes for each object.

**Test.** `TestPruneRefusesTruncatedExportWithoutItsFirstLine`.
