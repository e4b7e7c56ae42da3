# A router completed a handshake with an unverified server at a former address

**Found by.** A model reviewing the [fix for retired roots](retired-root-hides-epoch.md), which caused it. No release had it.

**Symptom.** After a recovery and `cluster remove`, routers sent their certificates and greetings to a server with another cluster's certificate at the removed controller's address.

**Cause.** To fence a controller whose root is retired, a router skipped the checks of the chain, the cluster ID and the role, which the manual promises for a handshake.

**Fix.** A router saves the intermediate CA keys of the last 15 controllers that left its configuration, and verifies that handshake against them. A controller's handshake with a removed peer checks the cluster ID too.

**Test.** `TestFormerControllerTLSAcceptsOnlyListedIssuers`.

**Cost.** The field `RouterState.former_issuer_keys`.
