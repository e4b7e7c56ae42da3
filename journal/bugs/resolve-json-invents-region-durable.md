# `resolve -o json` reported `region_durable: false` for a durable write

**Found by** a model reviewing the change that added the field, with real processes.

**How it showed.** Against five healthy controllers of v0.4.0 in three regions, the JSON said `false`, while the text had no warning. No release had the bug.

**Cause.** v0.4.0 omits the field, and the JSON encoder writes an absent optional scalar as its zero value.

**Fix.** `resolve` omits the field if the controller did.

**Test.** `TestSparseObjectOmitsAbsentScalars`.
