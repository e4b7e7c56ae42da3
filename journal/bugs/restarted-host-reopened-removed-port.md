# A restarted host opened a removed port again

**Found by** a tester (a model), with real processes.

**How it showed.** Only a controller that had missed the removal survived. The host restarted, bound through it, and took its older ports.

**Cause.** The host used the ports of its checkpoint only beside its predecessor's statement.

**Fix.** They override any statement from a lesser index. The checkpoint now names its cluster, since the indexes of another would override the right ports for good.

**Test.** `TestRestartedHostKeepsPortClosed`.

**Left.** The feed has no ports. A host that was off during the edit, or has no checkpoint, obeys that controller for up to 20 minutes, unless an ingress holds a newer statement.
Ports in the feed would change its digest, which routers take for a diverged history while controllers of two releases run.
