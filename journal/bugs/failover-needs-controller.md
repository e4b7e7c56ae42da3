# Failover needed a controller after the loss of a region and one more transit router

**Found by** a model comparing the promises with the code.

**How it showed.** In the simulation, with no controller, streams and dials stopped in two of the four ways to lose three of four transit routers. They also stopped if a region was lost just after another had returned. An ingress that missed the announcement of returned links kept both routes on one transit router.

**Cause.** An entry has two routes, so two failures can take both, and only a controller could give a third. The ingress asked again for a degraded entry only after an announcement.

**Fix.** Each route names the configured uplinks of its egress, up or not. When every route of an entry has lost a link, the ingress joins one of its own working links to one of those, and tries the next if that fails. It also asks for every degraded entry each 30 s, and for all entries after a time without controllers.

**Test.** `TestLossOfRegionAndOneMoreTransitRouterNeedsNoController`, `TestReturnedRegionServesAtOnceWithNoController`, `TestRoutesRegainRedundancyAfterMissedAnnouncement`.

**Cost.** Up to 8 router IDs in each route. Such a failover waits for the detection of the dead links: in the simulation 0.7 s if the client sends, and 2.5 s if only the host does, against 0.1 s to a second route. An ingress whose entries cannot be redundant, as in one region, asks for up to about three a second.
