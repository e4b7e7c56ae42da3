# A second export hid the truncation of the first

**Found by** a tester (a model).

**Symptom.** An export was cut within a line, and another followed it. `apply --prune` accepted 13 of 63 such files. It also accepted a directory with a file of one newline, as `echo "$(failed export)"` writes.
A byte order mark before a later document, as `cat` of two Windows files leaves, gave "field kind is missing".

**Cause.** The markers counted only at the start of a line, only zero bytes counted as empty, and only the first mark was dropped.

**Fix.** The first line of an export counts at the end of any line. A blank file is empty. A mark at the start of any line of a manifest is dropped before the markers are read.

**Failed attempt.** A tool that drops comments removes the markers, so the field `exported: last` and the document `kind: ExportEnd` were tried in their place. v0.4.1 and 817368fd refuse both, and after revision 4 an export is the only way back to them.
An export that is one flow sequence would be invalid when cut, but is no longer a stream of documents, which tools and edits rely on. An older release's export has no mark of its end, so nothing can tell it from a shorter one.

**Test.** `TestSecondExportHidesNoTruncation` and `TestBlankFileIsEmpty`.
