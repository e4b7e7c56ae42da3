# A vanished TCP peer went unnoticed for 15 minutes

**Found by** a model testing the SDK, `proxy` and `host`, and a model testing `tunnel`. A server that sent heartbeats learned after 926 s that its client had lost power.

**Cause.** TCP sends no keepalive while output is pending. After a half-close nothing read the socket, so a keepalive's timeout was not seen either.

**Fix.** A pipe with pending output or a half-close checks its connections every 2 s. It aborts one that has been silent for 25 s and has left three retransmissions or window probes unanswered. Probes are at most 5 s apart, in `tunnel` and from Linux 6.15. `TCP_USER_TIMEOUT` was rejected, because it also ends a live reader that pauses. The same check covers a server that vanishes during an upload.

**Test.** `TestServerThatSendsLearnsOfVanishedClient`, `TestOutputTimesOutOnlyWithoutAnswers`, `TestPipeEndsWhenHalfClosedClientIsGone`. With real processes the server learned after 25.2 s.

**Cost.** One timer for each such pipe, and for each connection of `tunnel`. A LAN outage of 25 s now ends a busy connection as it ends an idle one. Outside Linux the system's retransmission timeout applies.
