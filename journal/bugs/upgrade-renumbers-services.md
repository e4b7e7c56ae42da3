Superseded by [the offline conversion](../offline-conversion.md).

# The upgrade renumbered services, and a device reached one that no policy granted it

**Found by** a model testing the operator's tools, with real processes.

**How it showed.** v0.4.0 had [dropped a write](conditional-write-lost-in-replay.md) that created a service, and gave IDs 1 and 2 to two later ones.
The upgrade restored the write, so they became 2 and 3. A device that could dial only the first exchanged data with the server of the second, and permitted dials failed.

**Cause.** Routers hold permissions, tickets and binds by ID. They kept those of the old numbering, and controllers of both releases served at once.

**Fix.** A start that restores a write applies the log a second time without it, and compares the two states. If they give an ID to different services, the controller serves no router
until it has recreated the services from that ID on, with their policies, terminators and host settings, under IDs that neither state has used.
Those are ordinary conditional writes. Routers and hosts of v0.4.0 handle them as any deletion, and every controller applies them, whether or not it dropped the write.
One of v0.4.0 that lacks an object refuses that write, and keeps an ID that no upgraded controller serves. If no such service is left, a placeholder is created and deleted, so that later ones get unused IDs too. The file `ambiguous-ids` carries the unfinished work over a restart.

**Rejected.**

- Keeping the write dropped, or giving it other IDs in the replay. The evidence of a drop is local and errs toward suspicion, so healthy controllers would be renumbered, and would diverge.
- A new cluster epoch, or a recheck of everything. Routers of v0.4.0 keep their tickets at the first, and neither helps while controllers serve both numberings.

**What remains.** A controller that starts with an empty directory has no evidence, so it must not be the first one upgraded.
Identities and routers after a restored one are still renumbered, and must enroll again. Their certificates hold their IDs, and each check includes the key, so none gets the rights of another.
`TestKnownIssueControllerWithoutEvidenceKeepsRenumberedServices` and `TestKnownIssueRestoredIdentityLocksOutLaterOne` show the two.

**Tests.** `TestUpgradeRecreatesServicesWhoseIDsChanged`, `TestReassignedServiceIDsMeanOneServiceInBothStates` and `TestReassignmentAlignsTheNextIDIfNoServiceIsLeft`.

**Cost.** Only where the start lists writes in doubt: a second replay, and two commits for each recreated service or group of them. Their streams are reset once, and their hosts bind again,
also if the suspected write was never dropped. Until then that controller serves no router, so it needs quorum.
