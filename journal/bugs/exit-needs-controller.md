# An idle stream learned of its host's exit only from a controller

**Found by** a model testing the SDK and the connectors. With no controller, the reset came after 101 s instead of 3.

**Cause.** The egress told only controllers, and the ingress closed circuits only for a listener that a controller had reported offline.

**Fix.** The egress sends `NoListener` to each ingress that has used the listener. The ingress probes both routes, and needs no controller's report while it reaches none. A host that has withdrawn from a router and then disconnects has moved, and no longer counts as exited.

**Test.** `TestIdleStreamLearnsOfExitWithNoController`.

**Cost.** One pass over the egress's accesses for the exits of each 250 ms. If a middlebox resets all connections of a running host that cannot bind again within 3 s, its streams now end also without controllers.
