# `explain` passed a device at a router that it may not use

**Found by:** A model testing the access log and the operator's diagnostics.

**How it showed:** A device was pinned to one router, and a policy edit permitted only another. Every dial was denied, and every check passed. A host in that state was said to have withdrawn its service.

**Cause:** The path check fell back on the routers that the device could use, even while it was online elsewhere.

**Fix:** The router check fails with `forbidden_router` if none of the routers of an online device is permitted. The condition of a host uses the same test.

**Test:** `TestDeviceAtForbiddenRouterCannotConnect`, `TestHostAtForbiddenRouterHasNotWithdrawn`.

**Cost:** A device that is free to move gets that verdict until it has reached a permitted router.
