# `apply` refused an export

**Found by** a model testing the operator's tools. One device named `倉庫、1` made the whole export unusable. So did a path of 130 bytes to the export of 300,000 identities.

**Cause.** Manifests refuse characters that the API accepts. Every object carried its file's path, which counted toward the request's limit.

**Fix.** `export` marks such a document `verbatim: true` and escapes U+FFFD. Refusing those names at the API would not have helped stored ones. After 64 KiB of file names a request uses short aliases, which the CLI expands in errors.

**Test.** `TestExportRoundTripsValuesThatLookPasted`, `TestRequestSizeDoesNotDependOnTheFileName`.

**Cost.** A new manifest field.

**The alias in `resolve`.** The stored refusal of a large write has the alias, so `resolve` printed `#1` for the file. The CLI now saves the aliases in `FILE.state` with a request of unknown outcome,
and `resolve` expands them: `TestResolveNamesFileOfLargeRefusedWrite`. They went with that entry, so a second `resolve` printed the alias, as did one after a refusal that had arrived.
The file now keeps them for the last 16 settled requests too: `TestEveryResolveNamesFileOfLargeWrite` failed before. Another machine has no aliases, and prints `#1`: `TestKnownIssueResolveOnOtherMachinePrintsAliasOfFile`.
