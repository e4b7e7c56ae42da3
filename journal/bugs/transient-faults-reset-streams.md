# Transient faults reset streams that should have outlasted them

**Found by:** a model, with a new check in the data plane simulation. No device exits, no access is removed, and each fault ends within the streams' timeouts, so no stream may be reset and no dial denied.
The earlier random runs allowed any reset once several faults overlapped. The cases below showed in about 1 of 300 seeds each, or less often, and only the last has been run on real processes, by a tester (a model) who found it too.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "The host has been offline for 15s", although it was online, and with `resume_timeout_ms` | An ingress that had controllers and no link omitted the listener from its offer. The client took that for a controller's verdict. | The offer says that the ingress only lacks a route. A client of an earlier release ignores that. | `TestIngressWithoutRouteDoesNotCallHostOffline` |
| The same after a host's outage of 11 s | The 15 s counted from an earlier silence, whose cause was the ingress. | With `resume_timeout_ms`, or after a check that has not found the host offline, they count from the first answer that does. | Seed 497 |
| "Offline for 2m6s", at the moment at which a working stream lost its circuit | An absence ended only with a resumption. A stream that had continued on its old circuit left it set. | Any segment ends it, and so does the first stream that needs a circuit after none has. | Seed 783 |
| "The peer answered nothing for 1m0s", with `resume_timeout_ms` | The stream's own timeout ignores that setting, and relied on the ingress's close after 50 s. A short sleep had lost that notice. | The client gives up such a circuit itself after 50 s. | `TestResumableStreamOutlastsSilenceOnItsCircuit` |
| `UNAUTHENTICATED`, "the beacon is not recent", for streams and dials | After over 2 minutes without a controller, a router gave out its old beacon, and had a controller again when the login arrived. | The router sends its new beacon, and turns that refusal into `UNAVAILABLE`. This helps every client. | `TestLoginWithBeaconFromBeforeOutageIsRepeated` |
| "The listener left its routers 3s ago", for a host that slept | An exit needs the report of each route's egress, which held for a listener with no route. | It needs a route. | Seed 1044 |

`TestSeedsThatResetAResumableStream` runs those seeds, and `TestTransientFaultsResetNoStreamAndDenyNoDial` is the check.

**Cost:** If the host of a service with `resume_timeout_ms` is first silent and then offline, a stream without a circuit can be reset up to 14 s later than before.
