# Stating a key succeeded with no effect during an upgrade

**Found by** a tester (a model), during an upgrade from 817368fd.

**Symptom.** A policy was refused until the `public_key` of an identity was stated. A put of that key reported "1 unchanged", and the policy was refused again.

**Cause.** The proposer makes the refusals of revision 4 early, but only a log of revision 4 clears `self_enrolled`. Clearing it earlier would make older controllers diverge.

**Fix.** Until then a transaction that only states such keys and changes nothing is refused. The error says to put the key beside the policy, which works, or to repeat it after the upgrade.
A manifest with any other object is accepted, so that a repeated `apply` goes on working.

**Test.** `TestKeyWithNoEffectIsRefusedBeforeRevision4`.
