# A put gave a planned person's access to the holder of an enrollment key

**Found by** a tester (a model), with real processes.

**How it showed.** The holder of a reusable key enrolled as `ada@example.com`. An `apply` that defined that person with `staff`, and named her in a policy, kept the holder's key, and its session reached the service.
Conversely, `apply --prune` was refused if it renamed the only service of a policy that already named a key's device.

**Cause.** The checks ran inside each put, on the half-edited state. A put that added `staff` exempted the identity from the later checks, and a policy that the prune had emptied looked new.

**Fix.** One check runs before the puts, for identities and routers alike. It compares the transaction with the state before it, and counts `staff` as a gain.

**Test.** `TestSelfEnrolledIdentityGainsNothingByName`, `TestPruneKeepsNameInPolicyWhoseServiceIsRenamed`.
