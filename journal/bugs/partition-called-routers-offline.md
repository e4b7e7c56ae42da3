# `cluster status` and `explain` called the other side of a partition offline

- **Found by** a tester (a model), whose fuzzer compared the verdicts with real dials.
- **Symptom.** With the operator in reach of both sides, the `Network` line and the console's overview said that the other side's routers were offline, and advised checking their power.
  `explain` said `host_down` of a host that a device on both sides could dial. `get routers` showed those routers as online.
- **Cause.** These answers are one controller's, and a controller cannot tell a dead router from one beyond a partition.
- **Fix.** If an answer rests on an offline router, the client asks the controllers that have just answered for their routers. If one hears a router that another finds offline, it repeats the request with `heard_routers`.
  Such a router is "cut off", and a host there gives the uncertain cause `partition`. It stays out of paths and of the metrics.
- **Rejected.** Marking those routers as alive: their hosts would then have "withdrawn the service". Taking the other side's answer: that side is behind, and refuses the operator's index.
- **Cost.** One more round trip for such an answer, and two in a partition. A controller of an earlier release refuses or ignores the field, and the first answer then holds.
- **Tests.** `TestRouterThatAnotherControllerHearsIsNotOffline`, `TestExplainIsToldOfRoutersBeyondPartition`.
