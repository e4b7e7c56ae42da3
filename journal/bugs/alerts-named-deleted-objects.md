# A controller that was cut off raised alerts for deleted objects

**Found by** a model testing the operator's tools. `HoldfastServiceOffline` and `HoldfastRouterUnreachable` fired for a service and a router that were deleted with quorum.

**Cause.** The rules took `max by` over all controllers, and only the stale one still exported those series. `HoldfastRoutersWithoutQuorum` and `HoldfastCertificateExpiring` had the same mistake.

**Fix.** An object raises an alert only if the newest controller exports it: the one with the highest index among those with quorum, or among all if none has quorum. Its state still comes from all controllers.

**Test.** The case "c5 is cut off and misses deletions" of `alerts_test.yaml`.
