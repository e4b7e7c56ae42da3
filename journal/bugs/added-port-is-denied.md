# A forwarding host denied a port that was just added

**Found by** a model testing the SDK and the connectors. Of 10 dials right after `apply`, 2 to 6 got `PERMISSION_DENIED`.

**Cause.** The host judged by its old addresses and ports, and the client took the denial as final.

**Fix.** After the first denial of a destination, the client has its ingress fetch a ticket, from the leader if it can. That ticket's statement precedes a second open, whose denial is final.

**Test.** `TestAddedPortIsNotDeniedByOutdatedHost`.

**Cost.** A denied destination costs a request to the leader and a second open. Protocol: `Resolve.prefers_leader`; a v0.4.0 router ignores it and asks any controller.
