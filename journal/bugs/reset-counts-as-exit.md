# A middlebox's reset counts as the host's exit (open)

**Found by** a model checking a record of clients' requests against the promises.

**How it shows.** A firewall rejects a running host's packets with TCP resets for 6 s. Its streams are reset after 3.1 s, although they survive the same outage with dropped packets.
By reading, an HTTP proxy that stops has the same effect.

**Cause.** The egress takes `ECONNRESET` and a bare EOF for the host's own close. A killed process sends nothing else: its kernel closes an idle connection, and resets one with unread data.
The routers get the same reset and then silence in both cases, so no rule of theirs ends the streams after 3 s in one and keeps them for 15 s in the other.

**Failed attempt.** The egress reported a reset in a field of its own, and the ingress counted it only beside an orderly close at the host's other egress.
The stream then survived the firewall on real processes. But a host that was killed while it carried bulk data reset every connection, in 6 of 6 runs with one or two routers,
and its streams ended after 16 to 19 s instead of 3. `TestStreamOfKilledHostIsResetEarly` and `TestIdleStreamLearnsOfExitWithNoController` failed too.
The crash of a busy host is far more common than a rejecting outage of 3 to 15 s, so the change was undone.

**Left to try.** An idle connection from the host to a router, which an exit always closes in order and a firewall resets. It costs a connection for each host, and does not help behind a proxy.
The kernel reports a reset only once, so such a design must also remember a write's `ECONNRESET`, after which the read ends with a plain EOF.

**Test.** `TestKnownIssueMiddleboxResetCountsAsExitOfHost` shows the bug.
