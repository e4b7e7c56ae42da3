# A drained router discarded a confirmed upload

**Found by** a model testing the SDK and the connectors. After `Shutdown` had confirmed 3 MB to a paused printer behind a terminator, the drained router showed 0 circuits, exited with 0 at SIGTERM, and lost 1.45 MB.

**Cause.** A relay outlasts its stream and its circuit. Nothing counted it, and the router's stop aborted it. `host` did the same at its drain timeout.

**Fix.** Relays count as circuits. A stopping router leaves the overlay, and then waits up to 30 s for them. At the timeout, a router or `host` leaves a completely written upload to the kernel, and exits with an error.

**Test.** `TestShutdownDeliversCompleteUpload`, `TestStopReportsUploadAndLeavesItToKernel`.

**Cost.** A stop can take 30 s, and a stalled server keeps `CIRCUITS` above 0. A stop in spite of that can still cut the upload, which is therefore [not confirmed](relay-confirms-undelivered-data.md) before its delivery.
