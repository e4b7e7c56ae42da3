# `apply` refused an unchanged export with many attributes

**Found by:** a tester (a model), on real processes.

**Symptom:** The export of 290,000 identities with 20 attributes each was refused for its number of list elements. With longer attribute names it applied.

**Cause:** The command sends only the differences of a manifest that exceeds one request, but checked only operations and bytes.

**Fix:** It also runs the controller's own check of messages and list elements on the encoded request.

**Tests:** `TestTransactionWithTooManyListElementsNeedsAReduction`.
