# Routers took the expiry of a replaced certificate for their deletion

**Found by:** a model testing access control.

**Symptom:** With no fault, every router logged that the cluster had deleted it, eight months after it had renewed. Links stayed down until the
routers restarted.

**Cause:** Three mistakes. A control connection kept the certificate of its handshake. The router took every denial for a removal. And a removal ended
only with a configuration whose index reached the refusal's, although that index is the one of the last change of a router.

**Fix:** After a renewal the router replaces its control connections, one about every 4 s. The refusal of an expired certificate has no log index, and
only a refusal with an index is a removal. A removal ends when a controller at that index or later sends a configuration, which it does only for an
enrolled key.

**Alternatives:** A new error reason for removals was not built: routers of v0.4.0 would ignore it, whereas the missing index protects them too.

**Test:** `TestRenewalReplacesControlConnections`, `TestRefusalOfExpiredCertificateIsNoRemoval` and
`TestRemovalEndsWhenAnInformedControllerAcceptsTheRouter`.

**Cost:** One TLS handshake and one full report for each router and controller at each renewal. A router with one reachable controller has none while
it reconnects.
