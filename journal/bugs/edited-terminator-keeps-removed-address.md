# A connection of an edited terminator outlived the removal of its address

**Found by** a model testing access and credentials. After an edit of a forwarding terminator's `proxy_protocol`, an older connection kept a removed address: for over 60 s if the client's router reached no controller,
and for 17 s in a healthy cluster if the service had over 16 listeners.

**Cause.** A listener has two sources of its service's addresses, and both skipped this one. The router gave its configuration only to terminators that were not draining.
The ingress announced a new statement only to the listeners that its ticket listed, which also left out a service's 17th `host`.

**Fix.** Every terminator takes the ranges of its service from the configuration. The ingress tells every listener that has circuits.

**Test.** `TestEditedTerminatorFollowsItsServicesAddresses`, `TestAddressesReachHostThatFullTicketOmits`.

**Cost.** A change of a service's addresses or ports makes an ingress visit all listeners that it knows.
