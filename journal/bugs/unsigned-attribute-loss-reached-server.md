# A restore, or a survivor that was behind, gave a server a removed attribute

**Found by** two testers (models), with real processes.

**How it showed.** Routers had applied the removal, and only a controller that had missed it survived. Every new connection still had the attribute in its PROXY header. After a restore, an attribute that the backup lacked stayed until the next token, and its open stream for good.

**Cause.** Only a controller's statement removed an attribute. The survivor could not sign one. A restored controller saw no need, because the token's index was above its last known loss.

**Fix.** A router [withholds](../withdrawals-as-state.md) what its replica knows to be lost. A replica that another history replaces counts that as a loss of every identity, and a controller counts the start of an epoch as an unlisted loss, for hosts of earlier releases.

**Tests.** `TestRouterWithholdsAttributeThatNoControllerCanSign` and `TestRestoreWithdrawsAttributeThatBackupLacks`.
