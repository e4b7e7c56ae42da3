# `import` committed a part of a file that it could never finish

**Found by** a tester (a model), with real processes.

**How it showed.** Row 5,501 added an attribute to a device that a key had enrolled. `import` committed 5,000 rows, failed, and advised a repeat, which failed in the same way.

**Cause.** The file was validated only offline, and that refusal depends on the state.

**Fix.** Every batch but the first has a dry run before the first commits. After a refusal that a concurrent write causes, the advice is to correct the cause first.

**Test.** `TestImportValidatesFirstAndResumes`.
