# On starved cores a tunnel never reached its covered router

**Found by** a tester (a model) as a lead, and by two tests that ran eight at once on three cores. In each, `tunnel` had not started after 30 s, and logged only connect timeouts.

**Cause (from reading).** Each own connection to a covered address needs a routing rule, and got it from a whole reconcile, under the tunnel's mutex and within the connect's timeout.
A start connects to up to five nodes at once, and each rule causes a further reconcile. Once the queue outlasts the timeout, every retry lengthens it.

**Fix.** The connection adds its one rule itself, with no lock. A concurrent reconcile that deletes it is followed by another, which the deletion causes.

**Test.** `TestOwnConnectionToCoveredAddressWaitsForNoReconcile`.
