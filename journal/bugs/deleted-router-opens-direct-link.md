# A deleted router could open a direct link (partly open)

[Committed keys](../direct-link-keys.md) have since closed the cases of a replaced key and of a restore.

**Found by** a model comparing the journal with the code. [Direct links](../direct-links.md) argued that a router which can ask a controller accepts none, and that had stopped being true.

**How it showed.** In the data plane simulation, a cut-off router accepted a direct link from a router whose deletion a controller had announced to it, and kept such a link open. A dial over it still needs a ticket and a token.

**Cause.** The link table never consulted the router's denials.

**Fix.** It refuses a direct link from a denied router, and closes an open one at the next heartbeat.

**Tests.** `TestCutOffRouterRefusesDeletedRouter` and `TestDeletionClosesDirectLink`.

The denial at first expired after 20 minutes, like the others, while the deleted router's certificate did not. A router's deletion now expires only if a recovery or a restore may have undone it.
`TestRouterRemembersDeletedRouter` and `TestRouterForgetsOnlyDeletionThatRecoveryUndoes` fail without that.

**Cost.** One entry for each deleted router, in every router's memory and state file. If a recovery undoes a deletion, that router's direct links can be refused until the denial expires.

**Still open.** A router that was cut off before the deletion accepts the link (`TestKnownIssueUninformedRouterAcceptsDeletedRouter`). No fix exists: it receives the same messages
whether or not its peer was deleted, and must accept the link if it was not. The peer's opens end with its passes, within 20 minutes.
A replaced key gets no denial, and a restore makes routers forget the deletions. Closing those needs each edge router to hold the keys of its region's routers, which was not built.
`TestKnownIssueCutOffRouterAcceptsReplacedKey` and `TestKnownIssueRestoreMakesRouterForgetDeletedRouter` show them.
