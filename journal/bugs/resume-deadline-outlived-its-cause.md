# A host reset its streams 26 s after it had lost one of two routers

**Found by** a model testing [withdrawals](../withdrawals-as-state.md), before their release.

**Symptom.** Policy took one router from a host. If the other router restarted just 26 s later, the host reset streams that had long moved to it.

**Cause.** The host checked only once, at the deadline, whether any router had it bound.

**Fix.** The withdrawal refreshes the other binds, and a bind that succeeds ends the deadline.

**Test.** `TestHostThatLostOneRouterKeepsStreamsThroughRestartOfTheOther`.
