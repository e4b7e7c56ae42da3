# Departures from the model-checked circuit protocol

The ownership rules (the ingress arbitrates, epochs rise, tickets open circuits) had passed a bounded model check, which is not in this repository.
These four changes were made while writing the tables. The deterministic simulation of
`internal/router/ownership` is the evidence for them.

1. **A reroute ticket has no opening deadline.** The original rule copied the dial ticket's deadline. But after a
   takeover the new owner knows the deadline only from the ingress, so a compromised ingress could name any identity
   and a future deadline in a delegation, ask for a reroute, and open a circuit with no token. Now only dial tickets
   open. The cost: an open that loses both paths is not rerouted. It fails with `CIRCUIT_LOST` and the SDK dials the
   same host again, which takes the same one round trip to a controller.
2. **The ingress drives reconciliation with the egress, and a matching digest gets no answer.** With 440,000 pairs
   and a 20 s period, a request and a reply are 132,000 link crossings a second; one way is half. The same frame
   renews the link watchers. An egress drops circuits that nothing confirmed for 50 s, which covers a dead ingress.
3. **One epoch counter for each ingress,** not one for each circuit. A whole takeover is then one epoch, and
   "delete everything below epoch N" releases an old owner's records in one message.
4. **A fourth reason for takeover:** the owner has been behind another controller's index for 5 s. Without quorum
   nobody is fresh, so "missed five renewals while a fresh controller is reachable" never fires, and a revocation
   that only one survivor had applied would not have reached circuits owned by the other.

Considered and rejected: reroutes without tickets, shared by all circuits of a router pair. That would cut a
transit failure's control traffic by about four, but the egress could then no longer tell an authorized path from
one that a compromised transit router made up, and that router could capture circuits that never crossed it.
