Superseded in part by [dated closes](../dated-closes.md).

# A healed cut delays the reset of a dead stream

**Found by** a model reviewing the failover fixes, in a recorded load with cuts of a site. Hosts held streams for 52 to 62 s after their clients' end. The promise is 26 s, or 50 s behind an ingress that answers no audit.

**Cause.** The host's 26 s start when the ingress's report or audit answer arrives, and nothing subtracts the time that the report waited. If a cut heals before the 50 s are over, the stream lasts up to 26 s beyond the cut.

**Fix.** Until an audit is answered after a long silence, a closed circuit's time to resume ends when that silence would have reset the stream.

**Rejected.** If the ingress subtracted the time that its report waited, any cut of over 26 s would reset the streams of a client that had changed its router meanwhile.

**Wrong guess.** The first test also cut the ingress off from the controllers. In the simulation one then reports its loss, and the host resets the stream after 51 s whenever the cut heals.

**Tests.** `TestHealedCutDoesNotDelayResetAtHost` failed for cuts of 25 to 45 s. `TestStreamResumesAfterLongCutEndedItsCircuit` guards the live client.

**Cost.** A client whose circuit ended during a cut has, after it, only the rest of the 50 s to resume.

**No bound of 30 s exists here.** A host that is cut off from an ingress sees the same whether the client has vanished or waits. It cannot both tell the server within 30 s and give a live client the promised 50 s.

## The deadline also hit streams that had been heard since

**Found by** a model reviewing this fix, with real processes. A client opened a stream, lost its network for 10 s, and the host reset the stream 8 s into the 26 s that it must wait. v0.4.0 did not have this bug.

**Cause.** Until the next answered audit, the deadline of a silence applied to every circuit of that ingress, also to one that had opened or carried data after the silence.
It needed no cut: the half-closed stream of an exited client keeps an association that audits nothing.

**Fix.** A circuit that has carried a frame since the silence is exempt. That costs one map entry for each such circuit until the audit is answered.

**Tests.** `TestEarlierSilenceDoesNotShortenResumptionOfNewStream` and `TestHealedCutDoesNotShortenResumptionOfStreamHeardSince` both failed before.

## A cut of 19 to 24 s

**Found by** the checker of recorded histories, with real processes. A host's site was cut off for 22.6 s, and the host reset a stream 51.5 s after its last frame.

**Cause.** The deadline applied only after a silence of over 24 s. After a shorter one, another client's frame counted as contact, the unanswered audit was repeated up to 5 s later, and its answer started the full 26 s.

**Wrong guess.** A test with a crashed client and no neighbor passed. The delay needs a neighbor's frame before the audit, and a circuit whose end is not reported to the host.

**Failed attempt.** With the deadline after a silence of over 19 s, the simulated reset came in time. A model reviewing that change then simulated two cuts in a row, followed by a client's outage of 12 s.
The second cut delayed the audit's answer, so the first cut's deadline still applied, and the host reset a live stream after 10 s. Of 48 such cases, 15 reset only with the change.
That is worse than a reset that is a few seconds late, so it was undone. By reading, the existing deadline has the same effect after a first cut of over 24 s.

**Not tried.** An audit at the first contact after the cut.

**Test.** `TestKnownIssueLateAuditAfterCutDelaysResetAtHost`.
