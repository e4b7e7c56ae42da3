# A recovery was accepted beside a reachable majority

**Found by.** A model reviewing the membership fixes.

**Symptom.** One of three lost controllers returned, and `cluster recover` on the two survivors still succeeded and fenced it. A write that only it held would have been lost.

**Cause.** The check counted only voters with a verified disk. Since witnesses stopped vouching, a controller that returns to a bare majority never has one.

**Fix.** Voters that wait for `trust-disk` count too, and the refusal names that command. An emptied disk does not count, so a recovery stays possible beside an old copy.

**Test.** `TestRecoveryIsRefusedBesideARestartedMajority`.

**Cost.** None.
