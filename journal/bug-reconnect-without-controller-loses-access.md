# With no controller, a short loss of the network ended a device's access

**Found by** a model testing failover with real processes.

**How it showed.** With every controller dead, a client's or a host's LAN failed for 12 s. It reconnected to the same routers, and no dial succeeded, with 9 minutes of token left.

**Cause.** A confirmation and a terminator belonged to one TCP connection, and a new connection needed a controller.

**Fix.** A router retains each key's last confirmation, and the last answer to each listener's bind, until they expire. It uses them only when no controller answers.
Any change that would have had them checked again drops them, and remembered denials and blocks apply as before.

**Tests.** `TestDeviceReconnectsWithNoController` and `TestReconnectingRestoresNoRevokedPermission`.

**Cost.** Memory for at most 65,536 of each at a router. They are not saved, so a router's restart loses them (`TestKnownIssueRestartedRouterForgetsSessions`, an expected failure).

**Why that is open.** A restarted router also lacks its tickets and cluster time. After a reboot it cannot tell how old saved permissions are, since no wall clock is trusted, and a file may predate a revocation that it has enforced.
A restart within one boot could use the boot clock, with a synchronous write before each revocation. That was not attempted.
