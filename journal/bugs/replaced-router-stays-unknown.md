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

**Cost.** Those lookups, and a handshake with the router that replaces a standby.

## The first fix ignored a router that was permitted again

**Found by** a model reviewing that fix.

**How it showed.** Policy forbade one of two routers for 45 s. Three of six hosts had not bound through it 40 s after the new grant, where all had after 5 s before.
A client whose two other routers were forbidden kept the wrong one as its standby when one was permitted again, and could not dial after the loss of the controller and its ingress.

**Cause.** The new lookup removed the forbidden router from the credentials, which ended the host's attempts.
A standby was replaced by any router on the LAN, forbidden or not, and the guard against alternation then barred the first for an hour or two.

**Fix.** A search only adds routers, while the device knows at most 64. One that the answer omits counts as refusing.
Only a router that a lookup has listed since the refusal replaces a standby, which makes the guard unnecessary.

**Tests.** `TestHostBindsAgainThroughRouterThatIsPermittedAgain` and `TestClientGetsStandbyThatIsPermittedAgain` failed before.

**Cost.** A new standby waits for the lookup, 3 to 32 s. A host tries a forbidden router every 10 s, as it did before the first fix.
