# A restore, or a survivor that was behind, gave a server a removed attribute

**Found by** two testers (models), with real processes.

**How it showed.** Routers had applied the removal, and only a controller that had missed it survived. Every new connection still had the attribute in its PROXY header. After a restore, an attribute that the backup lacked stayed until the next token, and its open stream for good.

**Cause.** Only a controller's statement removed an attribute. The survivor could not sign one. A restored controller saw no need, because the token's index was above its last known loss.

**Fix.** A router [withholds](../withdrawals-as-state.md) what its replica knows to be lost. An ingress compares each token with the record from the new history, and asks for a statement if they differ, which hosts of earlier releases need.

**Tests.** `TestRouterWithholdsAttributeThatNoControllerCanSign` and `TestRestoreWithdrawsAttributeThatBackupLacks`.

**Failed attempt.** The first fix counted any replaced history as a loss of every identity. A forced recovery that undid one write would have made controllers sign, and hosts verify, a statement for every device. `TestRecoveryThatUndoesNoGainSendsNoAttributes` guards against that.
