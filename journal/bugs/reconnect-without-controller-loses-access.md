# With no controller, a short loss of the network ended a device's access

**Found by** a model testing failover with real processes.

**How it showed.** With every controller dead, a client's or a host's LAN failed for 12 s. It reconnected to the same routers, and no dial succeeded, with 9 minutes of token left.

**Cause.** A confirmation and a terminator belonged to one TCP connection, and a new connection needed a controller.

**Fix.** A router retains each key's last confirmation, and the last answer to each listener's bind, until they expire. It uses them only when no controller answers.
Any change that would have had them checked again drops them, and remembered denials and blocks apply as before.

**Tests.** `TestDeviceReconnectsWithNoController` and `TestReconnectingRestoresNoRevokedPermission`.

**Cost.** Memory for at most 65,536 of each at a router.

## A restart of the routers

**How it showed.** In the data plane simulation, a client lost its access once both of its routers had restarted with no controller.

**Cause.** Confirmations, tickets, routes, answers to binds and cluster time were only in memory.

**Fix.** While no controller answers, the state file holds them, together with the pending blocks and the denials. A start within the same boot restores them if no controller has answered it for 5 s.
A listener with a denied access that no saved denial covers is left out.

**Rejected.** Saving them at all times would need a synchronous write before each revocation. In an outage no revocation arrives, and a controller's return removes them from the file.

**Tests.** `TestRestartedRouterKeepsSessions`, `TestStreamSurvivesRouterRestartsWithNoController` and `TestRestartedRouterServesCutOffSite` fail without the fix.
`TestRestartedRouterRestoresNoWithdrawnAccess`, `TestRestartedRouterDiscardsCacheOnceControllerAnswers`, `TestRevocationReachesRestoredSession` and `TestRestartedRouterExtendsNoSession` guard its limits.

**Cost.** One field in `router-state`, encoded under the router's lock every 30 s of an outage. A router that cannot write its file keeps an old cache there, which a restart may use until it expires, as a router that was cut off would.

**Still open.** A router that stopped while controllers answered has saved nothing.
[A later change](../restart-without-controller.md) covers a reboot, and the terminators that a router hosts.
