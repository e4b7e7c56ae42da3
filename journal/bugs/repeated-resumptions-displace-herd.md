# Repeated resumptions displaced those of other streams

**Found by** a model that varied the ingress's speed in the test of [a slow herd](overload-still-open.md). At 200 frames a second, 112 to 120 of 400 streams were lost.

**Cause.** A stream repeated its resumption as if it were lost, while it lay unread at the ingress. The copies took the router's CPU until the host had given the streams up.

**Fix.** While a ping to the ingress is over 250 ms late, and for as long again after its answer, an unanswered resumption is first repeated after 15 s. A notice that the listener has returned still repeats it at once.

**Failed attempt.** A delay of 5 s lost 16 to 56 streams.

**Test.** `TestRepeatedResumptionsDoNotDisplaceHerd` loses none on eight seeds. `TestResumptionThatBackloggedIngressLosesIsRepeated` checks that a lost resumption is still repeated.

**Cost.** A resumption that is lost on both routes behind such an ingress stalls its stream for longer: 14.3 s in the second test, where it was 8.3 s. No fire was run with this change.

**Still open.** At 167 frames a second 0 to 68 streams are lost, where 224 were, and at 25 all are.
