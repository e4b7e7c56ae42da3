# A host that was off during an edit opened the removed port

**Found by** the model that fixed [a restarted host](restarted-host-reopened-removed-port.md).

**How it showed.** The routers had applied the edit, and only a controller that had missed it survived. No router held a ticket of the service, so the host and the ingress took that controller's ports.

**Cause.** The feed has no addresses and ports, and a router learned them only for the services that it used.

**Fix.** After such an edit, a status gives every router the service's signed statement. The router saves it until it has expired, and adds it to any bind or ticket from a lesser index. The host verifies it, and the greater index wins as before.

**Rejected.** A field in the feed's record changes the digest, also at an earlier router, which hashes unknown fields. Refusing the survivor's bind would close the ports that the edit has kept.

**Test.** `TestHostThatMissedEditKeepsPortClosed`.

**Cost.** One statement from each controller to each router for each such edit, within the size of a feed notice in each status, and a write of `router-state`. A router keeps at most 1 MiB of them, and gets none over 64 KiB.
