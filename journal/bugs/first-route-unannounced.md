# Streams waited 14 s after their ingress's restart

**Found by** a model checking recorded requests under faults. New dials worked after 0.5 s.

**Cause.** The ticket listed the listener without a route, so the device was told to wait for a notice. Only a change of the listing sent one.

**Fix.** A new route sends it too, and the sweep sends it for a listener that has become usable for any other reason.

**Test.** `TestStreamResumesWithFirstRouteOfRestartedIngress`.

**Cost.** None.
