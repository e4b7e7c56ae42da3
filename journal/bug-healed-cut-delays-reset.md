# A healed cut delays the reset of a dead stream

**Found by** a model reviewing the failover fixes, in a recorded load with cuts of a site. Hosts held streams for 52 to 62 s after their clients' end. The promise is 26 s, or 50 s behind an ingress that answers no audit.

**Cause.** The host's 26 s start when the ingress's report or audit answer arrives, and nothing subtracts the time that the report waited. If a cut heals before the 50 s are over, the stream lasts up to 26 s beyond the cut.

**Fix.** Until an audit is answered after a long silence, a closed circuit's time to resume ends when that silence would have reset the stream.

**Rejected.** If the ingress subtracted the time that its report waited, any cut of over 26 s would reset the streams of a client that had changed its router meanwhile.

**Wrong guess.** The first test also cut the ingress off from the controllers. In the simulation one then reports its loss, and the host resets the stream after 51 s whenever the cut heals.

**Tests.** `TestHealedCutDoesNotDelayResetAtHost` failed for cuts of 25 to 45 s. `TestStreamResumesAfterLongCutEndedItsCircuit` guards the live client.

**Cost.** A client whose circuit ended during a cut has, after it, only the rest of the 50 s to resume.

**No bound of 30 s exists here.** A host that is cut off from an ingress sees the same whether the client has vanished or waits. It cannot both tell the server within 30 s and give a live client the promised 50 s.
