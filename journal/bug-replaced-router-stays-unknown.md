# A device did not use the router that policy had put in place of another

**Found by** a model testing the clients and connectors.

**How it showed.** One edit replaced one of a host's two routers. After 11 minutes the host was still bound through the other alone, and that router's crash during a controller outage ended the service.

**Cause.** A forbidden router still counted as a known one, so the device asked for the directory only after 1 to 24 hours. A client's standby gets no refusal at all: it only stops holding the session, and it stayed the standby.

**Fix.** A new refusal causes one lookup after 3 to 32 s. A device with at most one router that has not refused it asks every 5 to 10 minutes, as one with a single router does.
A standby that has a controller and lacks the session for 8 s counts as refusing, and another router on the LAN replaces it if there is one.

**Rejected.** Treating that standby as forbidden would leave the client without one for 5 minutes after policy permits it again.
One Welcome without the session is no evidence, because a router checks sessions again after unrelated writes.

**Tests.** `TestHostBindsThroughRouterThatReplacesForbiddenOne` and `TestClientGetsStandbyThatReplacesForbiddenOne` failed before.
`TestDeviceWithOnePermittedRouterAsksRarely` guards against two forbidden standbys that keep replacing each other, as they would have in the first version.

**Cost.** Those lookups, and a handshake with each other router on the LAN, repeated at most hourly.
