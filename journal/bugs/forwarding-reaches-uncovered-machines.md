# A forwarding host reached machines that no service covers

**Found by.** A model testing `tunnel`, its name server and forwarding hosts.

**Symptom.** A name that did not exist reached `NAME.corp.example` through the host's search domain. A datagram for `10.20.0.255` reached the uncovered half of the LAN. `localhost.site12.example`, under a wildcard, reached the host's loopback.

**Cause.** The host checked the text that the client had dialed, and left its meaning to the resolver and the kernel. Go sets `SO_BROADCAST` on every UDP socket.

**Fix.** `forwarding.dial` resolves a name with a dot as absolute, checks each resolved address before the connect, and clears `SO_BROADCAST`. Terminators share the code.

**Test.** `TestForwardingConnectsOnlyToCoveredMachines`.

**Cost.** A forwarded name with a dot that relied on a search domain, such as `db.namespace`, must be listed in full. A name that is meant to reach loopback must be listed itself.
