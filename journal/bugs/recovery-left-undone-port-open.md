# A forced recovery left a port open that it had undone

**Found by** a model that looked for other state which outlives a cluster epoch, after a tester (a model) had found an ended block that did.

**How it showed.** In the simulation, a write added a port, and a recovery lost it. The host, whose routers had no controller, kept the port although the ingress sent it the new epoch's statement.

**Cause.** A survivor reuses a signed statement for up to a minute while the service is unchanged. Its index was below that of the lost write, so the host ignored it.

**Fix.** No statement of a service or a listener is reused in a later epoch.

**Test.** `TestRecoveryClosesPortThatItUndoes`.

**Cost.** A recovery ends that minute of reuse early.

**Read, and left.** A router's configuration and the answers that end its denials have an index of the new epoch. A statement of attributes from a lost index loses to a router's record. A lift proof from a lost `unblock` spares the block only until it commits again.
