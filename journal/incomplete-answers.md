# Answers that cannot be proved complete

Several tools took silence for completeness. Each now refuses, or says what is missing.

**A CSV file that ends inside a cell.** The earlier check asked the cluster whether the last row would remove an attribute, so a new identity still got the cut text. Every such row is now refused.
A last cell that is quoted, or in an ignored column, is still accepted, because its row is whole. The cost is one `echo >>` for files from spreadsheets that write no final line ending.

**`get circuits`.** Failing whenever a member is silent would fail it throughout the outage that the product is built for. So each controller says which ingresses it owns, and how many circuits each last stated.
The list is incomplete if an online ingress has circuits and no answering owner. That is also true during a takeover, so the client asks again for 4 s first. A member that refuses always counts, because it may be the only one that hears an ingress.
A site that is cut off together with its controller still shows no circuits: nobody who answers knows of them, and its routers are listed as offline. Nor can they tell it from a dead site, so the command exits 0, and warns of each member that gave no list. Beside a controller of v0.4.1, and for a router of that release, only refusals count.
The first version took the heartbeat's `circuit_count`, which includes the circuits that end at the router. An egress has no owner, so the command failed whenever a member was silent.
My test had one router for both ends, and `TestAccessLogHasEachCircuitOnceAcrossTakeoverAndOutage` found it. The heartbeat now has the ingress's own count.

On real processes, with five controllers and another ingress under churn, 650 calls across kills, restarts, pauses and cuts of the owner never exited 1, unless the command itself was cut from the owner. The slowest took 1.7 s, beside a paused owner.

**A lost index.** The status reports it as unknown. The read that restores it runs beside the command, and only local reads and the status wait for it.
The SDK uses the index to judge denials. At first it started with none, so a stale controller could end a dial or a listener. It now retries every denial until a controller with quorum grants a login.
A device may reach no controller's API, so that login stands in for the linearizable read. It is slightly weaker: a controller that was cut off less than 5 s ago counts as having quorum.
The cost is that a blocked device with both files damaged gets `UNAVAILABLE`, with the denial and the remedy in its text (`TestDenialIsNotFinalWhileTheIndexIsLost`).

**The region of a host.** A bind carries the host's distance to that router on a logarithmic scale, or a stated region. Sending "my nearest router" instead would need a new bind at every router whenever the order changes.
Adjacent tiers count as equal, so a host between two regions causes no warning, and stays under `possibly_lost_services`. Hosts and routers of v0.4.1 send no distance, and are judged as before.

**A followed `audit`** ended when its last stream broke, before any retry. It now ends after 30 s without a stream, or at a denial by a controller that had served it.

**Tests.** `internal/controller/incomplete_test.go`, `TestRegionOfAHostIsStatedOrThatOfItsNearestRouter`, `TestDamagedStateAndCopyDoNotLowerIndex`, `TestImportValidatesFirstAndResumes`.
