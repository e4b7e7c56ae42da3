# A delayed block request undid a later unblock

Superseded by [Blocks have IDs](../block-ids.md): times no longer order a block with an unblock.

**Found by** a model checking a record of clients' requests, and one testing access and credentials. A request reached one controller after `block` and `unblock` had both exited 0, and the identity was blocked again.

**Cause.** A controller dated a block when it handled the request.

**Fix.** The command first asks each controller for the time of the block, and sends that with the request. So the time precedes the command's exit. A controller refuses a time that is over 5 s old.

**Rejected.** Comparing `min_index` with the unblock needs a linearizable read, which a block without quorum lacks. The operator's wall clock is not trusted.

**Test.** `TestDelayedRequestUndoesNoUnblock`.

**Cost.** One more round trip to each controller. A caller can backdate a block by 5 s, which matters if two admins block each other. A request without the first step, as from v0.4.0, is dated on arrival, and so is one at a controller without cluster time.

## Clients of the HTTP API

A model checking a record of clients' requests met the same with a plain `Block` request that had timed out at a paused controller. With `prepare` and `decided_ms` it does not happen, but `docs/api.md` did not describe them. It does now.

An undated request stays as it is. It has the same bytes as a new request after the `unblock`, which must apply, and its caller knew that its outcome was unknown. Refusing all undated requests would stop the `block` of v0.4.0.
