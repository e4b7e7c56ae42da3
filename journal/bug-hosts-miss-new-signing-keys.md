# Hosts did not learn of a new signing key

**Found by** models testing access control and failover with real processes.

**How it showed.** After `rotate-signing-key`, a device logged in and then all controllers died. Hosts refused its token with `UNKNOWN_KEY`.
A host whose first router reached only a partitioned controller refused such tokens too, although its second router reached the majority.

**Cause.** Endpoints fetched the keys only every 4 minutes, or when a signature named an unknown one, and only through their ingress.

**Fix.** Each status and each `Welcome` carries the index and a hash prefix of the newest key set. An endpoint that holds other, older keys asks the router that announced them.
The announcement is unsigned, so each connection has its own backoff, and a lying router cannot keep a device from asking another. Clients follow the same rule, since they verify listeners' statements.

**Wrong guess.** An index alone is not enough: a forced recovery raises it without changing a key, and every device would then ask the survivors.

**Tests.** `TestHostLearnsOfRotatedKeysBeforeOutage` and `TestHostLearnsOfRotatedKeysThroughAnyRouter`.

**Cost.** One request from each connected device after a change of keys, spread over its keepalive interval: 2 s for a host, and 10 s for a client. An outage of all controllers within that interval still finds the old keys.
