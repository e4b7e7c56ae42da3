# A cut-off ingress opened no direct link to its own host's other router

**Found by** a model testing failover.

**How it showed.** At a site whose line was cut, a host that was bound at both routers lost its connection to the client's. No dial worked from then on.

**Cause.** The ingress opened no direct link for an entry of which it was an egress itself. A controller at the site made the same mistake: it gave direct routes only if there was no route at all, and the local one counted.

**Fix.** Both skip only the local route.

**Test.** `TestCutOffIngressReachesItsOwnHostThroughTheOtherRouter`.

**Cost.** A cut-off site opens direct links that it may not need.
