# Behind a local forwarder, the tunnel intercepted its own OIDC provider

The name filter, the guard process and the open issues below are superseded by [the resolver process](../tunnel-resolver.md).

**Found by.** A model testing the connectors behind unbound. v0.4.0 did not have it.

**Symptom.** The provider's name was an alias of a covered name. It resolved to the tunnel's address, and `login --oidc` got "connection refused".

**Cause.** unbound asks for an alias's target by itself, and the tunnel answers that query in the server's place.

**Fix.** The tunnel records the server to which each diverted query was addressed. If a forwarder on loopback answers an own host's or a node's name with an alias of such a name, and with no real address, the tunnel asks that server for the target itself. The forwarder only ever gets the tunnel's address.

**Failed attempt.** The first fix followed the name's CNAME records, and let the queries for the targets pass to unlisted servers. A model reviewing it found that a gateway's dnsmasq or unbound then gave the covered target's real address to its whole LAN, also after the tunnel had stopped.

**Test.** `TestLocalForwarderResolvesAliasOfExcludedName` checks both the alias and the target.

**Cost.** One more query for each lookup of such a name. The forwarder's other clients get the tunnel's address for the alias.

**What stays.** Only a UDP query to an unlisted server on another machine is recorded. With any other forwarder the alias gets the tunnel's address, or none (`TestKnownIssueAliasOfOwnHostIsInterceptedWithoutDivertedQuery`).
