# A forbidden router reset the streams of an ingress that restarted

**Found by** a model reviewing the fixes of a client's choice of router.

**How it showed.** A client named two routers, and policy had removed the first earlier. When the second restarted, or paused for 12 s, the client's stream was reset and every dial failed with `PERMISSION_DENIED`.
A client that named only the second router kept its stream, and its dials waited.

**Cause.** While its ingress was down, the client tried the forbidden router again. That refusal was final, because the only other router was failing.

**Fix.** The router of the last answered circuit counts as an alternative until it refuses the client itself, also while it fails.

**Test.** `TestForbiddenRouterResetsNoStreamOfFailedIngress` failed before. `TestRefusalIsFinalWhileOtherRouterStillFails` guards the other side.

**Cost.** If policy removes every router while the ingress is down, dials wait for their deadline and streams for 60 s, as for a client with one router. They have no circuit meanwhile.

**Not covered.** A client that has never had a circuit still gets the refusal while its permitted router is down.
