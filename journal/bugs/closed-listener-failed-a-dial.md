# A dial just after a listener was replaced failed with "the listener is closed"

**Found by** a model testing long uptime, as a lead: up to 5% of `DialPacket` calls that followed a new `Listen`. A loop in a real cluster repeated it within two seconds.

**Cause.** `DialDestination` and `DialPacket` end once every host has refused, after one more offer. The closed listener's refusal counted, and that offer did not have its successor yet. `Dial` keeps trying, and never failed.

**Fix.** A closed listener marks its refusal, and is then no host. The dial goes on as for any service whose host has just left. The loop then passed 450 times.

**Cost.** One more error reason on the wire, which v0.4.0 neither sends nor reads. With no successor, a dial in the moment of the close waits as a later one does.

**Test.** `TestClosedListenerEndsNoDialThatItsSuccessorCanServe`.
