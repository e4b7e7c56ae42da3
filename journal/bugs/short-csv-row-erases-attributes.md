# A truncated CSV row erased attributes

What this left open is closed in [answers that cannot be proved complete](../incomplete-answers.md).

**Found by** a model testing the operator's tools. `import` exited 0 and removed an identity's attributes. It also took `Total:`, `3.52099e+14` and a second header with swapped columns as identities, and dropped text under an unnamed column.

**Cause.** An absent cell was read as an empty one, and the other checks matched one spelling each.

**Fix.** Each form is refused with its line, and so is a short last row with no line ending. A cut inside the last column gives a valid file, and some spreadsheets write no final line ending. So `import` refuses such a last row only if it would remove a stored attribute. A new identity still gets the cut text, which `TestKnownIssueTruncatedCSVCellReachesNewIdentity` shows.

That check first refused every unterminated file whose last identity lost an attribute, also if another column or an empty row followed the attributes. A model reviewing the fix found it.

**Test.** `TestOnlyAnImportedCellOfTheLastRowMayBeTruncated`. `TestParseCSVNamesTheBadRow`. `TestParseCSV` had asserted that a short row is accepted. `TestImportValidatesFirstAndResumes` has the cut in the last column.

**Cost.** A row with no attributes needs its delimiter.
