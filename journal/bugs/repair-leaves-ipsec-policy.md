# The documented repair left DNS refused

**Found by** a tester (a model), in the review of [the conntrack zones](../dns-conntrack-zones.md) and the fixes beside them.

**Symptom.** After both processes had ended, the command for a machine without the program left every IPv4 query refused.

**Cause.** The refusal had gained an IPsec policy, and the command did not delete it.

**Fix.** The guide and the removal script of the packages name its deletion. The test runs the command that it reads from the guide.

**Test.** `TestDocumentedRepairEndsRefusal`.
