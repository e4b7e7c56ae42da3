# One service's search for a router starved another's

**Found by** the checker of a recorded load, after [devices began to search](device-stays-on-useless-router.md).

**How it showed.** With every transit router dead, a client that reached three sites dialed a service at each. 6 of 1,287 dials timed out after 5 s.

**Cause.** A move for one service canceled the rounds of the others, which then waited out their backoff of 8 s or more. Streams also followed each move on the strength of a cached ticket.

**Fix.** A canceled round is due again at once. After such a move, a stream leaves a working circuit only once its listener has answered the new ingress.

**A bug of the first fix.** The failed probe of such a stream counted as a want of a controller, which sent the device straight back. Seeds 169 and 7004 of the lasting faults showed it.
Only an ingress that really lacks a controller is now left for that, and a device that returns to a former ingress asks it again about its listeners.

**Tests.** `TestClientReachesServicesInSeveralPartitions`, and those seeds.

**Cost.** A client that keeps dialing into several partitions changes its ingress about once a second, and each such dial waits for that.
