# Clients' writes kept every upgraded controller from serving routers

**Found by** a model reviewing the [reassignment of service IDs](upgrade-renumbers-services.md), with real processes. No release had it.

**How it showed.** v0.4.0 had dropped a write, and four clients created identities throughout the upgrade. After the fifth restart no new process could connect until they stopped.
`cluster status` showed five ready controllers and working logins all along.

**Cause.** The reassignment is a series of conditional writes, and any other write between the read and the commit fails the condition. Until it ended, a controller served no router, which only its log said.

**Fix.** Such a controller refuses the writes and enrollments of clients with `NOT_READY`, so they go to another. If no other is left, nothing competes with the reassignment. Blocks are still accepted.
Status shows the controller as not ready, with a warning to restart no other yet.

**Rejected.** Without the condition, the reassignment could undo an acknowledged edit of a policy. If the whole API were not ready, a diverged controller could give no backup.

**What remains.** Writes through the other controllers can delay the reassignment for as long as they go on. Those controllers serve the routers.

**Test.** `TestClientWritesCannotStarveTheReassignmentOfServiceIDs`.

**Cost.** One atomic load for each write.
