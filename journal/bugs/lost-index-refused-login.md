# A lost index refused logins

**Found by** a model reviewing [the refusal of reads with a lost index](index-falls-for-one-identity-file.md). No release had it.

**Symptom.** With `FILE.state` and its copy damaged, `holdfast login` exited 1 while the cluster had no quorum. `login --oidc` makes the same call, and never restores the index.

**Cause.** A login used the policy of a local read, although its index is no read and may be less than an earlier one.

**Fix.** A login has its own policy, which the lost index does not refuse.

**Test.** `TestDamagedStateAndCopyDoNotLowerIndex`.
