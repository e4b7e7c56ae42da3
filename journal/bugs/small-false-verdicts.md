# False statements about devices, services, disks and older controllers

Testers (models) found each of these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `cluster status` stopped counting a device of a dead router once it had attached to a router that it may not use. | Any online device outside an isolated router counted as working. | Such a device counts, at its permitted routers, while all of those are offline. | `TestDeviceAtForbiddenRouterCountsWhileItsOwnIsOffline` |
| After a controller's restart, an addressable service with no bound host was "never hosted". | Its binds get no record, and the last host was only in memory. | The presence file keeps the last host. Earlier releases ignore that field. | `TestRestartKeepsLastHostOfAddressableService` |
| `explain --host` said "the host is down" of an online identity that may not bind. | The headline followed the cause, `host_down`. | It names the configuration if that lets no host serve. The cause keeps its released value. | `TestHostWithoutBindPolicyIsNotCalledDown` |
| `Next` sent the operator to `get terminators` for an offline addressable service. | That list omits those hosts. | `Next` describes the host itself. | `TestNextStepNamesHostOfOfflineAddressableService` |
| After a start with an empty disk, `audit` also reported an old copy of it. | Witnesses refute an empty disk as they do an old one. | A start that has recorded the loss of the whole access log records no second gap. | `TestEmptyDiskLeavesOneGap` |
| `resolve` said "Not applied" of a dropped write that a conversion had repeated. | The repeat had a request ID of its own, and the original ID kept the refusal. | The conversion exchanges the two IDs before it writes the snapshot. | `TestRequestIDOfRepeatedWriteResolvesAsApplied` |
| `router init` into the directory of a deleted router reported success, and the router then refused to start. | Only the start compared `router-state` with the credentials. | `router init` renames another router's files to `*.former`. It cannot refuse before it spends the token, because a router that enrolls again keeps its ID and its state. | `TestRouterInitReusesDirectoryOfDeletedRouter` |
| Beside a controller of v0.4.1, the console's lists by state could show every object. | That release ignores the flag. | An answer with a match that lacks the flag is refused. | `TestSearchByFlagOmitsAnswerOfPreviousRelease` |
| *Load* called such a controller unreachable. | It lacks the method, which counted as no answer. | The gap names the release. | `TestLoadNamesControllerOfPreviousRelease` |
| `HoldfastNoQuorum` said that logins would stop, also for a sole voter that renews its lease. | A fixed text. | It refers to `cluster status`. | `alerts_test.yaml` |
