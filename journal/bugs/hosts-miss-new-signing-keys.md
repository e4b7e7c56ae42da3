# Hosts did not learn of a new signing key

**Found by** models testing access control and failover with real processes.

**How it showed.** After `rotate-signing-key`, a device logged in and then all controllers died. Hosts refused its token with `UNKNOWN_KEY`.
A host whose first router reached only a partitioned controller refused such tokens too, although its second router reached the majority.

**Cause.** Endpoints fetched the keys only every 4 minutes, or when a signature named an unknown one, and only through their ingress.

**Fix.** Each status and each `Welcome` carries the index and a hash prefix of the newest key set. An endpoint that holds other, older keys asks the router that announced them.
The announcement is unsigned, so each connection has its own backoff, and a lying router cannot keep a device from asking another. Clients follow the same rule, since they verify listeners' statements.

**Wrong guess.** An index alone is not enough: a forced recovery raises it without changing a key, and every device would then ask the survivors.

**First attempt.** Clients learned only at their next keepalive. Hosts then refused a revoked key's token four times before its client logged in, and `TestRemovedControllersTicketsAreVoid` failed.
Routers now tell all devices at once. A dial waits for the announced keys, and a device discards a token whose key they lack.

**Tests.** `TestHostLearnsOfRotatedKeysBeforeOutage` and `TestHostLearnsOfRotatedKeysThroughAnyRouter`.

**Cost.** One request from each connected device after a change of keys, at once from a host or a client that dials, and within 10 s from any other. An outage of all controllers within that interval still finds the old keys.
