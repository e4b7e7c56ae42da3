# Streams to a service's 17th host could not follow it

**Found by** a model testing failover. A stream was reset when its host moved to a third router.

**Cause.** A listener that a full ticket omits looked offline, so its new egresses were never learned.

**Fix.** When such a listener stops answering, the ingress asks for a ticket that must list it, and closes its circuits only after that answer. Listing every listener with circuits was rejected, because it would leave a ticket's size unbounded.

**Test.** `TestStreamFollowsHostThatFullTicketOmits`. `TestExitOfHostThatFullTicketOmitsResetsStream` keeps the 3 s for a real exit.

**Cost.** One request for each such listener that falls silent.
