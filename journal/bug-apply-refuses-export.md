# `apply` refused an export

**Found by** a model testing the operator's tools. One device named `倉庫、1` made the whole export unusable. So did a path of 130 bytes to the export of 300,000 identities.

**Cause.** Manifests refuse characters that the API accepts. Every object carried its file's path, which counted toward the request's limit.

**Fix.** `export` marks such a document `verbatim: true` and escapes U+FFFD. Refusing those names at the API would not have helped stored ones. After 64 KiB of file names a request uses short aliases, which the CLI expands in errors.

**Test.** `TestExportRoundTripsValuesThatLookPasted`, `TestRequestSizeDoesNotDependOnTheFileName`.

**Cost.** A new manifest field. For a large refused write, `resolve` may print `#1` for the file, beside the line and the name of the object: `TestKnownIssueStoredRefusalOfALargeWriteNamesNoFile`.
