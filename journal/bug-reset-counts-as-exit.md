# A middlebox's reset counted as the host's exit

**Found by** a model checking a record of clients' requests against the promises.

**How it showed.** A firewall rejected a running host's packets with TCP resets for 6 s. Its streams were reset after 3.1 s, although they survive the same outage with dropped packets.

**Cause.** The egress took `ECONNRESET` for the host's own close.

**Fix.** It reports a reset as `NoListener.was_reset`. The ingress takes the host for exited only if one egress has seen a close, and each other one a close or a reset.
The kernel reports a reset once, so if a write meets it first, the read ends with a plain EOF. The socket now remembers the write's error.

**Rejected.** Ignoring resets altogether: a killed process resets each connection that has unread data, which is usual for the one that carries its streams.
Requiring a goodbye from the host: a killed process sends none.

**Tests.** `TestStreamSurvivesResetOfHostsConnections` failed before. `TestExitOfHostWithUnreadDataResetsStream` guards the other side.

**Cost.** A new field. A host that is killed with unread data on every connection cannot be told from one behind a rejecting firewall: the routers get the same reset and then nothing.
Its streams now end as those of any offline host do, after 15 to 19 s, and later if no controller is there.

**Open.** An HTTP proxy that stops closes the host's connections in order, exactly as it does when the host is killed. Routers get the same bytes in both cases, so no rule of theirs gives 3 s for one and 15 s for the other.
That close still counts as an exit. `TestKnownIssueProxysCloseCountsAsExitOfHost` shows it.
