# The guard of a covered LAN rerouted uncovered traffic

**Found by** a tester (a model).

**Symptom.** On a gateway whose LAN was covered, a device's traffic for an uncovered address took a specific route of the main table, and not the VPN that a rule chose.

**Cause.** The rule that lets the LAN's own route precede its guard matched every destination, ahead of the first rules that a user adds.

**Fix.** Each guarded prefix has its own rule, with its tunnel's mark. The shared rule of earlier releases is deleted once no other tunnel has a guard.

**Test.** `TestGuardOfCoveredLANLeavesOtherPolicyRoutes`.
