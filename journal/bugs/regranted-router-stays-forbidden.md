# A stream was reset although an earlier router was permitted again

**Found by** a model reviewing the fixes of revocation.

**How it showed.** A client lost the use of one router, regained it, and 5 s later lost its other router. Its streams were reset with `PERMISSION_DENIED`.

**Cause.** A client avoids a refusing router for at least 5 minutes, and took that old refusal for proof that no router was left.
It also took the new refusal for a repetition if the same router had refused it in those minutes, even with circuits in between.

**Fix.** The last router's refusal is deferred if another refusal is over 2 s old, so that the client tries that router again. An answered circuit ends the memory of its router's refusal.

**Failed attempt.** That passed on real processes but not in the deterministic test, where the earlier router still counted as failing. The end of a prohibition now also ends its backoff.

**Test.** `TestStreamReturnsToRouterThatIsPermittedAgain`.

**Cost.** If every router does refuse, the reset follows one more attempt at each.

## A refusal of the last 2 s

A model testing access with real processes made the two edits 1 s apart, and the stream was still reset. The age of a refusal says nothing about whether it holds, but its log index does.
When the last router refuses, the client now tries again at once each router that refused at a lesser index.
`TestStreamReturnsToRouterThatHasJustRefused` fails without that.

To keep continuous writes from causing a loop, the first version left a router's second refusal final. A model testing access and credentials alternated the permission between the first and the last of three routers.
The middle one never carried a circuit, so its refusal always counted as a repetition, and the third edit reset the stream.
The client now makes one such pass until a circuit is answered or a refusal has been final for 2 s. `TestStreamFollowsAlternatingRouterPermissions` shows that, and that a real revocation under continuous writes still resets the stream within 1 s.

One of that test's ten real clients was still reset. It named no routers, its directory no longer had the permitted one, and a repeated refusal did not wait for a new directory.
The first refusal of every known router since an answered circuit now does (`TestRepeatedRefusalWaitsForDirectory`).

## Failover

A model checking a record of clients' requests restored a router, and 20 s later cut off, paused or drained the client's other one. The client stayed there, because it shortened the 5 minutes only if no router was a candidate, and an impaired ingress still was one.
It now tries a forbidden router again once no other works: 2 s after the refusal if a call waits, and otherwise after 10 s. A search also asks a router whose refusal is 10 s old.
It still leaves a working ingress only for a router that has confirmed its session. `TestFailoverUsesRouterThatIsPermittedAgain` failed without that, in all four cases.
