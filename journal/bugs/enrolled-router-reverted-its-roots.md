# A router that enrolled again after two CA rotations destroyed its credentials

**Found by** a model testing the log and long uptime.

**Symptom.** The router never connected, and every later start ended with "certificate is not signed by this cluster's CA".

**Cause.** At its start a router trusts the roots of its saved configuration, and writes them to its credentials. That configuration predated both rotations.

**Fix.** Saved roots that lack the root of the router's own certificate are replaced with those of the credentials.

**What remains.** A state that was saved during a rotation lists both roots, so the retired one is trusted until the router reaches a controller.

**Cost.** None.

**Test.** `TestSavedRootsYieldToThoseOfANewerEnrollment`.
