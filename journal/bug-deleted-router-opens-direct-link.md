# A deleted router could open a direct link (partly open)

**Found by** a model comparing the journal with the code. [Direct links](direct-links.md) argued that a router which can ask a controller accepts none, and that had stopped being true.

**How it showed.** In the data plane simulation, a cut-off router accepted a direct link from a router whose deletion a controller had announced to it, and kept such a link open. A dial over it still needs a ticket and a token.

**Cause.** The link table never consulted the router's denials.

**Fix.** It refuses a direct link from a denied router, and closes an open one at the next heartbeat.

**Tests.** `TestCutOffRouterRefusesDeletedRouter` and `TestDeletionClosesDirectLink`.

**Cost.** If a recovery undoes a router's deletion, its direct links can be refused until the denial expires.

**Still open.** The fix does not reach a router that was cut off before the deletion, which cannot know of it (`TestKnownIssueUninformedRouterAcceptsDeletedRouter`).
A denial also expires after 20 minutes (`TestKnownIssueRouterForgetsDeletedRouter`), and a replaced key gets none. Closing those two needs each edge router to hold the keys of its region's routers, which was not built.
