# Circuits stayed on a drained transit router

**Found by** a model testing failover. An end-to-end test showed the third cause's symptom in 1 of 48 runs.

**How it showed.** With two uplinks, every stream still crossed the drained router after 45 s. An ingress that had no controller during the drain kept opening circuits through it. `get router` showed `CIRCUITS 0` meanwhile.

**Cause.** (1) A draining route stayed as the second route, and nothing moved its streams. (2) The drain was a notice, sent once. (3) The ingress answered the notice by asking its nearest controller, which may not have applied the drain, and 3 s later used the old route again. The simulation reproduces that; the failed end-to-end run left no trace, so it is only the likely cause there. (4) A transit router keeps nothing for a circuit, and so counted none.

**Fix.** Each router's configuration, which is ordered by log index, lists the draining transit routers. At each heartbeat the ingress moves the circuits that cross one, idle ones too, once another route has answered. Its heartbeat counts its circuits by transit router, and controllers sum those. A first version only recorded the new path of an idle circuit whose route had been replaced: its host kept sending on the old one. Such a stream now moves too, twice if the other route drains. An answer that only swaps the draining route is ignored.

**Test.** `TestOpenStreamsLeaveDrainingTransitRouter`, `TestIngressThatMissedTheNoticeAvoidsDrainingRouter`, `TestLaggingControllerDoesNotUndoDrain`.

**Cost.** Two wire fields. The drain of a transit router sends every router a configuration. Ingresses of v0.4.0 are missing from the count.

## Streams that came back

A model checking a record of clients' requests saw circuits cross a drained transit router 17 s after the drain. Its record was not kept. The simulation shows one such case, 14 s after the drain, with two uplinks and an egress that dies.

The ingress had moved the streams to the other route by itself, so their devices still selected the failed one. Its replacement had to cross the draining router, and the streams followed it until the next heartbeat moved them again.
Now the other route goes on standing in for a draining replacement. A repair still takes the route that the device selects. `TestStreamsDoNotReturnToDrainingRouter` fails without that for 4 of its 20 seeds.

A stream that moves twice, as above, still needs up to 10 s.
