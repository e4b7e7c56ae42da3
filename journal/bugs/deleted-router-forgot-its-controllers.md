# A router whose deletion was undone never reconnected

**Found by** a model testing the log and long uptime. v0.4.0 did not have this bug.

**Symptom.** Six routers were deleted, and a restore or a forced recovery undid that. None came back until it was restarted, and their credentials listed no controller.
The same happened with no restore to a router with a new key, if a lagging controller answered it first.

**Cause.** The fix that makes a router's credentials follow the members also ran at a deletion, which passes no configuration. The router took that for a cluster with no members, and stopped dialing.

**Fix.** Only a configuration changes the saved addresses. All six routers then returned after the restore, and so did the one with a new key.

**Cost.** A deleted router that still runs keeps dialing, as in v0.4.0.

**Test.** `TestDeletedRouterKeepsDialingItsControllers`.
