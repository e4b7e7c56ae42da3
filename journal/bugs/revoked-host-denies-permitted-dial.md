# The revocation of a host denied a permitted dial

**Found by** [the promise check](../promise-check-feed.md): 4 dials in 60 runs failed with `PERMISSION_DENIED`, although the client had its permission. A program may give up for good on that code.

**Cause.** A circuit's close did not say whose permission had ended. The device took a first denial for a stale cache, and a second one as final. The second came whenever the controller that answered
the next resolve was a few milliseconds behind the router that had closed the circuit. With early data the first was enough, wrapped in `OUTCOME_UNKNOWN`. The simulation shows that in all 9 cases that were tried.

**Rule.** Whoever ends a circuit knows which end lost its permission, and says so: the ingress from its feed or a block, the egress when it withdraws a terminator, and the owner in `Revoke.host_sequences`.
A refusal that the ingress keeps carries the same mark. For a dial, a close with `ERROR_REASON_HOST_FORBIDDEN` is a listener's failure like any other. An established stream still ends with `PERMISSION_DENIED`, and its message now names the host.

**Not chosen.** Letting only a resolve deny a dial needs no change of the protocol. But an ingress that has missed the client's own revocation keeps answering resolves, so that dial would run until its timeout.

**Cost.** The owner judges a revoked circuit twice. Routers and devices of v0.4.1 ignore the mark, and keep the bug.
