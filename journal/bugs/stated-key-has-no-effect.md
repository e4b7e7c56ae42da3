# Stating a key succeeded with no effect during an upgrade

**Found by** a tester (a model), during an upgrade from 817368fd.

**Symptom.** A policy was refused until the `public_key` of an identity was stated. A put of that key reported "1 unchanged", and the policy was refused again.

**Cause.** The proposer makes the refusals of revision 4 early, but only a log of revision 4 clears `self_enrolled`. Clearing it earlier would make older controllers diverge.

**Failed attempt.** A transaction that only stated such keys and changed nothing was refused. A tester (a model) showed that this also refused each repeat of a manifest that had applied, which looks the same. The refusal is withdrawn.

**Open.** Put the key in the same `apply` as the policy, or repeat it after the upgrade.

**Tests.** `TestRepeatedPutOfAStatedKeyIsAcceptedBeforeRevision4`, `TestKnownIssueStatedKeyHasNoEffectBeforeRevision4`.
