# Pruning a provider lifted its blocks

**Found by** a model reviewing the fix for deletions that lift a block. `apply --prune` omitted the provider's file, the next apply restored it, and a blocked person enrolled.

**Cause.** The check exempted every transaction that left no provider of the person's issuer.

**Fix.** A prune has no such exemption. An explicit `delete` keeps it, so that a compromised provider can be removed without unblocking anybody first. [Revision 2](rules-that-v0.4.0-cannot-apply.md) retains those blocks.

**Test.** `TestNoDeletionLiftsABlock`.

**Cost.** A provider with blocked staff must be deleted by name.
