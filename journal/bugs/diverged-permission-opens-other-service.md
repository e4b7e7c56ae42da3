# One history's permission opened the other history's service

The case of the egress has [since been closed](../direct-link-keys.md#an-egress-and-diverged-histories).

**Found by.** A model fixing [state that outlives its epoch](state-outlives-its-epoch.md), in the data plane simulation.

**Symptom.** While diverged controllers both served, a client dialed a service that neither history let it dial.

**Cause.** The two sides had given one ID to two services. An ingress matched one side's confirmation with the other side's cached ticket by that ID alone.

**Fix.** A confirmation carries a hash of each listed service's name, and the ingress uses a cached ticket only if the ID and the hash both match. Otherwise it asks a controller.

**Rejected.** Turning the cache off while a controller reports a divergence misses the time in which the sides do not reach each other, and so do not know of it.

**Test.** `TestDivergedPermissionOpensNoOtherService`.

**Cost.** 4 bytes for each service in a confirmation, at most 16 KiB, and in each view that a controller caches.

**What remains.** A router or controller of v0.4.0 still matches by ID.
The hash has 32 bits: it separates accidents, not names that an admin chose to collide.

## An open circuit

An owner also judged a circuit by its service's ID alone, so the other history's permission kept a revoked stream open. It now compares the hash of the name, which each record already had for the access log.
An owner whose history gives the ID to another service closes the circuit. `TestDivergedPermissionKeepsNoStreamOfOtherService` fails without that. It costs one map entry for each service of each ingress.
An egress still checks by ID, so if only it reaches a controller, the stream lasts until its host's next bind is refused (`TestKnownIssueDivergedPermissionKeepsStreamAtEgress`).
