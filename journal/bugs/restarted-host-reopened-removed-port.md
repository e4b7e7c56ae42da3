# A restarted host opened a removed port again

**Found by** a tester (a model), with real processes.

**How it showed.** Only a controller that had missed the removal survived. The host restarted, bound through it, and took its older ports.

**Cause.** The host used the ports of its checkpoint only beside its predecessor's statement.

**Fix.** They override any statement from a lesser index. The checkpoint now names its cluster, since the indexes of another would override the right ports for good.

**Test.** `TestRestartedHostKeepsPortClosed`.

A host that was off during the edit, or has no checkpoint, gets the ports [from its routers](host-that-missed-edit-opened-removed-port.md).
