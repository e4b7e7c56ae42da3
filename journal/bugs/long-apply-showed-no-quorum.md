# Status reported no quorum during a long apply

**Found by:** a tester (a model), on real processes.

**Symptom:** During an apply of 600,000 identities, `cluster status` said "Leader: none" and "Writes: REFUSED (no quorum)" for 3 to 9 s. The leader never changed, and every write succeeded.

**Cause:** `lease.Status.Quorum` means that the state was proved current within 2 s, and the status took it for the state of Raft.

**Fix:** `lease.Status.FollowsLeader` is true from a confirmed ReadIndex, applied or not. Status, the metric, `/healthz`, the console, the leader's flag for routers and linearizable reads use it. Whatever needs current state still uses `Quorum`.

**Tests:** `TestMembersFollowTheirLeaderDuringALongApply`.
