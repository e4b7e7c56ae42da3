# An attribute statement says when it was current

**Problem.** An identity loses an attribute and gets it back. The statement from in between reaches a host after a new dial, and resets a stream that presented the attribute rightly.
A host that already held that statement ignored the next one, because both have the index of the loss. [Comparing indexes](bugs/restored-attribute-reset-stream.md) had failed, since no index proves a return.

**Rule.** A statement carries the index of the state that it was read from, and the cluster time at which that state was current. The greater index wins.
A statement resets the streams that presented the attribute before its time. A later stream is suspended: it passes no data and confirms no end. Unless a newer statement lists the attribute within 1.5 s, it is reset, and what arrived meanwhile is discarded.

**Options.**

- The signing time alone would let a controller without quorum override a newer state. Such a controller gives the time of its last renewal instead.
- Waiting is not enough, because an egress has no reason to ask again when an identity gains an attribute. With the host's request removed, `TestDelayedStatementKeepsConnectionWithRestoredAttribute` failed in both runs.
  The host therefore asks its egresses. An ingress confirms its sessions again by itself.
- A suspension of 2 s would put the reset after a real loss beyond the promised 2 s.

**Cost.** After a real loss, a stream that was dialed since the signature is reset 1.5 s later than before. If neither router reaches a controller, a stream with a restored attribute is still reset.
The host's cluster time is an upper bound, so its error can only turn an immediate reset into a suspension.

**Tests.** `internal/endpoint/attributes_test.go`, and the test above, which delays one router's connection to the host.
