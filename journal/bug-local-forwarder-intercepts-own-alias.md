# Behind a local forwarder, the tunnel intercepted its own OIDC provider

**Found by.** A model testing the connectors behind unbound. v0.4.0 did not have it.

**Symptom.** The provider's name was an alias of a covered name. It resolved to the tunnel's address, and `login --oidc` got "connection refused".

**Cause.** unbound asks for an alias's target by itself, and the tunnel answers that query in the server's place.

**Fix.** Before the tunnel asks a forwarder on loopback for an own host's or a node's name, it follows the name's CNAME records, and lets the queries for those targets pass to unlisted servers. Programs that use the system's resolver still get the tunnel's address for a target.

**Rejected.** Learning the target from the wrong reply: the forwarder has cached the tunnel's address by then.

**Test.** `TestLocalForwarderResolvesAliasOfExcludedName`.

**Cost.** One more local query for each lookup of such a name, and one for each alias. A program that asks an unlisted server directly gets the target's real address (`TestKnownIssueAliasTargetOfOwnHostPassesToUnlistedServer`).
