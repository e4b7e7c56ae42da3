# SOCKS5 refused a service's address just after the grant

**Found by.** A model testing access and credentials.

**Symptom.** For up to 0.6 s after a policy was acknowledged, 7 of 8 first requests by IP address or host name failed. Those by the service's name did not.

**Cause.** The proxy knew addresses only from its watch, which hears of a change later than the writer does.

**Fix.** A request that the held services do not cover is tried again with a list that a controller has confirmed since.

**Test.** `TestServeSOCKS5`.

**Cost.** One lookup for each request to an unknown host, which delays its refusal by up to 2 s without a controller.

## A controller that is behind

That lookup was a local read, so a controller without the grant could still answer it. A model found this by comparing the journal with the guarantees.

The request now has the field `linearizable`. The ingress first reads the index, as it does to confirm a denial, and relays no list below it. Without quorum any list is accepted, as before. An older router ignores the field.
Making every lookup linearizable was rejected: each device's login and each watch would then depend on the leader.

`TestLinearizableLookupHasGrantThatControllerLacks` missed the grant in two of its three rounds without the field. It costs each request for an unknown host one ReadIndex round, which concurrent requests share.
