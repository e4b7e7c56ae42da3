# Streams outlived the sessions that should end them

**Found by** a model testing access and revocation.

**How it showed.** After `session_ttl` was lowered, streams of staff and of a service with `close_on_session_expiry` survived the new, short sessions.
So did a stream whose ingress reached no controller when that field was set.

**Cause.** The ingress kept the greatest expiry that it had seen on a connection. It alone enforces expiry, and it learned of the field only from a ticket.

**Fix.** The expiry is that of the connection's current token, and each answer is matched to the token that it judged.
An egress learns of the field when it checks an access, and tells the ingress, again at each audit. The ingress believes it for that listener only.

**Rejected.** Enforcing expiry at the egress or the host: neither hears of the later logins that extend a session.

**Test.** `TestSessionEndsWithItsCurrentToken`, `TestIngressWithNoControllerLearnsOfCloseOnSessionExpiry`.

**Cost.** Two new protobuf fields, and one small message for each checked access to such a service.
