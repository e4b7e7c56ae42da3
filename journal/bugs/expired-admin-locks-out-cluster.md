# An only admin whose certificate had expired was locked out for good

**Found by:** a model testing long uptime.

**Symptom:** With one command on day 120 and the next on day 366, every command exited 6, and nobody could create a token.

**Cause:** Only an admin's valid certificate could create an enrollment token.

**Fix:** `enrollment create --for ADMIN --data-dir DIR` creates one on a controller's local socket. The admin counts as the token's creator, so the
log entry is an ordinary one, also for v0.4.0. The root key or the expired certificate alone still opens nothing.

**Test:** `TestLocalSocketEnrollsAnAdminAgain`.

**Cost:** Whoever can open the socket can become an admin. That user can already read the controller's keys and force a recovery.
