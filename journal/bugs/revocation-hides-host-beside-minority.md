# Any revocation hid a host that restarted beside the minority

**Found by** a model that checked a recorded load under partitions.

**How it showed.** The controllers were split, and a host's router reached only the minority. The majority deleted an unrelated policy, and the host restarted. No dial succeeded until the partition healed.

**Cause.** While an informed controller answered, a router asked none that was behind a revocation, not even for a second opinion. Only those knew of the new listener.

**Fix.** Presence and permission are separate. Once an informed controller has answered, one that is behind may add listeners and routes.
The router drops that answer's errors and its confirmation, and sends its terminators to an informed controller for verdicts before the ingress sees them.

**Rejected.** Storing the listener and withholding it until its verdict would have hidden a working listener whenever it gained an egress.

**Tests.** `TestRevocationHidesNoHostBesideMinority`, with the cache on and off. `TestMinorityOffersNoRevokedHost` removes the host's own policies, and no dial may succeed.

**Cost.** One more request to a controller for each such answer.

## Precedence and cost

The minority's ranks still applied, so a host that the majority had made a standby took 12 of 20 new streams. A ticket now gives each listener's priority without its settings,
the informed controller gives what the settings add, and the router ranks by the sum. `TestMinorityRanksNoRestartedHost` fails without that. It costs two wire fields, and needs both controllers to be newer than v0.4.0.

## A denial that had ended

A model checking a record of clients' requests blocked and unblocked the host at the majority, and it stayed hidden for the whole partition. So it did after a restored `bind` or `use_router`, and after a block of the client.
The informed controller allowed the listener, but the ingress compared its remembered denial with the index of the minority's answer.
The informed controller's verdict now ends the host's denials, and its `NO_TERMINATOR`, which follows authorization, ends the client's once a listener is allowed.
`TestLiftedDenialHidesNoHostBesideMinority` failed without that.
